package io.bumpless.worker.replica;

import io.bumpless.protocol.ReplicaHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The history hash of each step that has led to one replica's state since the cut, and those of its
 * inputs. In a dispute they show which replicas have computed the delivered outputs.
 */
public final class StepHistory {
  /** While no cut completes, the older half of the rows is dropped at this size. */
  private static final int MAX_WORD_COUNT = 1 << 14;

  /** Replicas differ soon after the first requested tick, and every status repeats the steps. */
  private static final int MAX_REPORTED_STEP_COUNT = 256;

  // A row has these words, and then the hash of each input.
  private static final int TICK = 0;
  private static final int HASH = 1;
  private static final int INPUT_COUNT = 2;
  private static final int HEADER_WORD_COUNT = 3;

  private int[] words = {};
  private int wordCount;

  /** A row holds only the low bits of its tick. */
  private long newestTick;

  /** Starts a row. Call {@link #addInputHash} {@code inputCount} times afterwards. */
  public void addStep(long tick, long hash, int inputCount) {
    if (wordCount >= MAX_WORD_COUNT) {
      discardUpTo((getTick(0) + newestTick) / 2);
    }
    int requiredCount = wordCount + HEADER_WORD_COUNT + inputCount;
    if (requiredCount > words.length) {
      words = Arrays.copyOf(words, requiredCount + requiredCount / 2);
    }
    words[wordCount + TICK] = (int) tick;
    words[wordCount + HASH] = (int) hash;
    words[wordCount + INPUT_COUNT] = inputCount;
    wordCount += HEADER_WORD_COUNT;
    newestTick = tick;
  }

  public void addInputHash(long hash) {
    words[wordCount++] = (int) hash;
  }

  void clear() {
    wordCount = 0;
  }

  /** Drops the rows that tell the hash of no tick from {@code tick} on. */
  void discardUpTo(long tick) {
    int row = findRow(tick);
    System.arraycopy(words, row, words, 0, wordCount - row);
    wordCount -= row;
  }

  /**
   * Describes the ticks from {@code firstTick} to {@code lastTick}, which the replica must have
   * stepped.
   */
  public ReplicaHistory createReport(int streamId, long firstTick, long lastTick) {
    List<ReplicaHistory.Step> steps = new ArrayList<>();
    int row = findRow(firstTick);
    while (hasRowUpTo(row, lastTick) && steps.size() < MAX_REPORTED_STEP_COUNT) {
      steps.add(readStep(row));
      row = getNextRow(row);
    }
    return new ReplicaHistory(
        streamId,
        steps,
        hasRowUpTo(row, lastTick) ? getTick(row) - 1 : lastTick,
        findStep(lastTick),
        lastTick);
  }

  private ReplicaHistory.@Nullable Step findStep(long tick) {
    int row = findRow(tick);
    return hasRowUpTo(row, tick) ? readStep(row) : null;
  }

  /** Returns the offset of the newest row up to {@code tick}, or else of the first. */
  private int findRow(long tick) {
    int found = 0;
    for (int row = 0; hasRowUpTo(row, tick); row = getNextRow(row)) {
      found = row;
    }
    return found;
  }

  private boolean hasRowUpTo(int row, long tick) {
    return row < wordCount && getTick(row) <= tick;
  }

  private ReplicaHistory.Step readStep(int row) {
    return new ReplicaHistory.Step(
        getTick(row),
        words[row + HASH],
        Arrays.stream(words, row + HEADER_WORD_COUNT, getNextRow(row)).boxed().toList());
  }

  private long getTick(int row) {
    return newestTick - Integer.toUnsignedLong((int) newestTick - words[row + TICK]);
  }

  private int getNextRow(int row) {
    return row + HEADER_WORD_COUNT + words[row + INPUT_COUNT];
  }
}
