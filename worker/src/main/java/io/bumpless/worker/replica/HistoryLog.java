package io.bumpless.worker.replica;

import io.bumpless.protocol.ReplicaHistory;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The part of some replicas' {@link StepHistory histories} that one fragment has computed. It has a
 * row for each tick in which any of them steps. A row holds the newest step of every slot, so a
 * tick writes one array, and dropping a row loses nothing about later ticks.
 */
public final class HistoryLog {
  /** While no cut completes, rows are dropped beyond this average size of a slot. */
  private static final int MAX_WORDS_PER_SLOT = 3 << 12;

  // In a row, each slot has these words, and then the hash of each input.
  private static final int TICK = 0;
  private static final int HASH = 1;
  private static final int HEADER_WORD_COUNT = 2;

  /** Its words hold only the low bits of ticks and hashes. */
  private static final class Row {
    final int[] words;
    long tick;
    long nextRowTick = Long.MAX_VALUE;
    Row next = this;

    Row(long tick, int wordCount) {
      this.tick = tick;
      words = new int[wordCount];
    }
  }

  /** By slot, and one more entry for the length of a row. */
  private final int[] offsets;

  private final long[] cutTicks;
  private final long firstTick;
  private final int maxRowCount;
  private int rowCount;
  private long minCutTick;
  private boolean isMinCutTickKnown;
  private boolean isTruncated;

  /** The rows form a ring: this one, {@link #pending}, then the oldest. The initial has no step. */
  private Row newest;

  /** The row of the running tick, if it has a later tick than {@link #newest}. */
  private Row pending;

  public HistoryLog(int slotCount, IntUnaryOperator getInputCount, long firstTick) {
    this.firstTick = firstTick;
    offsets = new int[slotCount + 1];
    for (int slot = 0; slot < slotCount; slot++) {
      offsets[slot + 1] = offsets[slot] + HEADER_WORD_COUNT + getInputCount.applyAsInt(slot);
    }
    cutTicks = new long[slotCount];
    maxRowCount = (int) Math.max(2, (long) MAX_WORDS_PER_SLOT * slotCount / offsets[slotCount]);
    newest = new Row(firstTick - 1, offsets[slotCount]);
    Arrays.fill(newest.words, (int) newest.tick);
    pending = insertRow();
  }

  /**
   * Adds a step of the running tick, with one of {@code inputHashes} for each input. Unlike the
   * other methods, it may run on the thread that steps.
   */
  public void addStep(int slot, long tick, long hash, int[] inputHashes) {
    int[] words = pending.words;
    if (tick != pending.tick) {
      pending.tick = tick;
      System.arraycopy(newest.words, 0, words, 0, words.length);
    }
    int offset = offsets[slot];
    words[offset + TICK] = (int) tick;
    words[offset + HASH] = (int) hash;
    int inputCount = offsets[slot + 1] - offset - HEADER_WORD_COUNT;
    for (int input = 0; input < inputCount; input++) {
      words[offset + HEADER_WORD_COUNT + input] = inputHashes[input];
    }
  }

  /** Makes the steps of the running tick part of the histories. */
  public void finishTick() {
    if (pending.tick > newest.tick) {
      newest.nextRowTick = pending.tick;
      newest = pending;
      if (isObsolete(newest.next)) {
        pending = newest.next;
        isTruncated |= pending.tick >= firstTick;
      } else {
        pending = insertRow();
      }
    }
  }

  long getFirstTick() {
    return firstTick;
  }

  int getRowCount() {
    return rowCount;
  }

  boolean isEmpty() {
    return newest.tick < firstTick;
  }

  /** Declares that nobody asks for the hash of {@code slot} before {@code tick}. */
  void setCutTick(int slot, long tick) {
    isMinCutTickKnown &= cutTicks[slot] == tick;
    cutTicks[slot] = tick;
  }

  ReplicaHistory.@Nullable Step findLastStep(int slot) {
    return getStepTick(newest, slot) < firstTick ? null : readStep(newest, slot);
  }

  /**
   * Continues {@code steps} with those of {@code slot} up to {@code toTick}, until there are {@code
   * maxCount}. The list then starts with the newest step up to {@code fromTick}, or else with the
   * oldest one from which all are known.
   */
  void collectSteps(
      int slot, long fromTick, long toTick, int maxCount, List<ReplicaHistory.Step> steps) {
    Row oldest = pending.next;
    Row first = oldest;
    while (first != newest && first.nextRowTick <= fromTick) {
      first = first.next;
    }
    for (Row row = first; row != pending && (row == first || row.tick <= toTick); row = row.next) {
      long tick = getStepTick(row, slot);
      if (tick < firstTick || (tick != row.tick && row != first)) {
        continue;
      }
      if (tick <= fromTick || (row == oldest && isTruncated)) {
        steps.clear();
      }
      if (tick > toTick || steps.size() == maxCount) {
        return;
      }
      steps.add(readStep(row, slot));
    }
  }

  /** Returns a new row after {@link #newest}. */
  private Row insertRow() {
    Row row = new Row(newest.tick, newest.words.length);
    row.next = newest.next;
    newest.next = row;
    rowCount++;
    return row;
  }

  private boolean isObsolete(Row oldest) {
    if (!isMinCutTickKnown) {
      minCutTick = Arrays.stream(cutTicks).min().orElseThrow();
      isMinCutTickKnown = true;
    }
    return rowCount > maxRowCount || oldest.nextRowTick <= minCutTick;
  }

  /** Returns a tick before {@link #firstTick} if the slot has not stepped yet. */
  private long getStepTick(Row row, int slot) {
    return row.tick - Integer.toUnsignedLong((int) row.tick - row.words[offsets[slot] + TICK]);
  }

  private ReplicaHistory.Step readStep(Row row, int slot) {
    int offset = offsets[slot];
    return new ReplicaHistory.Step(
        getStepTick(row, slot),
        row.words[offset + HASH],
        Arrays.stream(row.words, offset + HEADER_WORD_COUNT, offsets[slot + 1]).boxed().toList());
  }
}
