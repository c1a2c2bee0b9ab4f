package io.bumpless.rig.history;

import com.fasterxml.jackson.databind.SequenceWriter;
import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Writes results, which arrive in any order, to cycles.csv in tick order. It holds only the ticks
 * from the oldest unresolved one, so memory does not grow with the length of a run. Any thread may
 * open ticks and record results; one thread at a time writes.
 */
public final class CycleRecorder implements Closeable {
  private record OpenTick(
      List<String> substations,
      Set<String> unsentSubstations,
      Map<String, CycleRow> rows,
      AtomicInteger pendingCount) {}

  private final ConcurrentNavigableMap<Long, OpenTick> openTicks = new ConcurrentSkipListMap<>();
  private final SequenceWriter writer;

  public CycleRecorder(HistoryDirectory directory) throws IOException {
    this.writer = directory.writeCycles();
  }

  /** Announces a row at {@code tick} for each of {@code substations}, before any input is sent. */
  public void openTick(long tick, List<String> substations, Set<String> unsentSubstations) {
    AtomicInteger pendingCount = new AtomicInteger(substations.size() - unsentSubstations.size());
    openTicks.put(
        tick,
        new OpenTick(
            substations,
            unsentSubstations,
            new ConcurrentHashMap<>(substations.size()),
            pendingCount));
  }

  /** Takes a final result without blocking. */
  public void recordResult(CycleResult result) {
    OpenTick tick = openTicks.get(result.tick());
    if (tick == null) {
      return;
    }
    tick.rows.put(result.substation(), CycleRow.fromResult(result));
    if (result.input() != InputAnswer.UNSENT) {
      tick.pendingCount.decrementAndGet();
    }
  }

  /** Writes the ticks before {@code endTick}, up to the first one with an unresolved cycle. */
  public void writeResolvedTicks(long endTick) throws IOException {
    for (Map.Entry<Long, OpenTick> entry : openTicks.headMap(endTick).entrySet()) {
      if (entry.getValue().pendingCount.get() > 0) {
        return;
      }
      writeTick(entry.getKey(), entry.getValue());
    }
  }

  public boolean hasOpenTicks() {
    return !openTicks.isEmpty();
  }

  /** Writes the remaining ticks. A cycle that is still unresolved gets the input "unknown". */
  @Override
  public void close() throws IOException {
    try (writer) {
      for (Map.Entry<Long, OpenTick> entry : openTicks.entrySet()) {
        writeTick(entry.getKey(), entry.getValue());
      }
    }
  }

  private void writeTick(long tick, OpenTick openTick) throws IOException {
    for (String substation : openTick.substations) {
      CycleRow row = openTick.rows.get(substation);
      boolean isSent = !openTick.unsentSubstations.contains(substation);
      writer.write(row != null ? row : CycleRow.createUnreported(substation, tick, isSent));
    }
    openTicks.remove(tick);
  }
}
