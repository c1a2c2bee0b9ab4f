package io.bumpless.rig.timing;

import com.fasterxml.jackson.databind.MappingIterator;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.rig.history.CycleRow;
import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.history.RunRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Reduces the cycles that the clients saw to a few for each measured tick. */
final class CycleSamples {
  /** An accepted input, and when its command arrived; infinite if it never did. */
  record Cycle(String substation, long tick, double receivedUs) {}

  /** The cycles of one tick by which half, 90% and all of the commands had arrived. */
  record Tick(Cycle half, Cycle most, Cycle last) {}

  private CycleSamples() {}

  static List<Tick> readTicks(HistoryDirectory directory, RunRecord run) throws IOException {
    List<Tick> ticks = new ArrayList<>();
    List<Cycle> cycles = new ArrayList<>();
    try (MappingIterator<CycleRow> rows = directory.readCycles()) {
      while (rows.hasNextValue()) {
        CycleRow row = rows.nextValue();
        if (!cycles.isEmpty() && cycles.getFirst().tick() != row.tick()) {
          ticks.add(takeTick(cycles));
        }
        if (row.tick() >= run.measuredFromTick() && row.input() == InputAnswer.ACCEPTED) {
          Long receivedUs = row.receivedUs();
          cycles.add(
              new Cycle(
                  row.substation(),
                  row.tick(),
                  receivedUs == null ? Double.POSITIVE_INFINITY : receivedUs));
        }
      }
    }
    if (!cycles.isEmpty()) {
      ticks.add(takeTick(cycles));
    }
    return ticks;
  }

  private static Tick takeTick(List<Cycle> cycles) {
    cycles.sort(Comparator.comparingDouble(Cycle::receivedUs));
    Tick tick =
        new Tick(
            cycles.get((cycles.size() - 1) / 2),
            cycles.get(Math.ceilDiv(9 * cycles.size(), 10) - 1),
            cycles.getLast());
    cycles.clear();
    return tick;
  }
}
