package io.bumpless.rig.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;

/** Merges the histories of rigs that each fed a shard of the substations. */
public final class HistoryMerger {
  private record Cursor(CycleRow row, MappingIterator<CycleRow> remainingRows) {}

  private HistoryMerger() {}

  /** Every rig follows every change; the merged history has the view of the first to submit it. */
  public static void mergeShards(List<HistoryDirectory> shards, HistoryDirectory output)
      throws IOException {
    List<History> histories = new ArrayList<>();
    for (HistoryDirectory shard : shards) {
      histories.add(shard.readHistory());
      if (histories.getLast().run().firstTick() != histories.getFirst().run().firstTick()) {
        throw new IOException(
            shard.path() + " is from another run than " + shards.getFirst().path());
      }
    }
    Map<String, ChangeRecord> changes = new LinkedHashMap<>();
    histories.stream()
        .flatMap(history -> history.changes().stream())
        .sorted(Comparator.comparingLong(ChangeRecord::submittedUs))
        .forEachOrdered(change -> changes.putIfAbsent(change.id(), change));
    RunRecord run = histories.getFirst().run();
    List<String> errors = new ArrayList<>();
    for (History history : histories) {
      errors.addAll(history.run().errors());
      for (ChangeRecord change : history.changes()) {
        if (!haveSameOutcome(change, changes.getOrDefault(change.id(), change))) {
          errors.add("the shards saw different outcomes of change " + change.id());
        }
      }
    }
    output.prepare();
    mergeCycles(shards, output);
    output.writeHistory(
        new History(
            new RunRecord(
                run.firstTick(), run.measuredFromTick(), run.lastTick(), run.nodes(), errors),
            List.copyOf(changes.values()),
            histories.getFirst().faults(),
            AbsentLinkRow.mergeRows(
                histories.stream().flatMap(history -> history.absentLinks().stream()))));
  }

  private static boolean haveSameOutcome(ChangeRecord first, ChangeRecord second) {
    return first.state() == second.state()
        && Objects.equals(first.epoch(), second.epoch())
        && Objects.equals(first.activationTick(), second.activationTick());
  }

  private static void mergeCycles(List<HistoryDirectory> shards, HistoryDirectory output)
      throws IOException {
    Queue<Cursor> cursors =
        new PriorityQueue<>(Comparator.comparingLong(cursor -> cursor.row.tick()));
    for (HistoryDirectory shard : shards) {
      readNextRow(shard.readCycles(), cursors);
    }
    try (SequenceWriter writer = output.writeCycles()) {
      while (!cursors.isEmpty()) {
        Cursor cursor = cursors.remove();
        writer.write(cursor.row);
        readNextRow(cursor.remainingRows, cursors);
      }
    }
  }

  private static void readNextRow(MappingIterator<CycleRow> rows, Queue<Cursor> cursors)
      throws IOException {
    if (rows.hasNextValue()) {
      cursors.add(new Cursor(rows.nextValue(), rows));
    } else {
      rows.close();
    }
  }
}
