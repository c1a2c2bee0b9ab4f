package io.bumpless.rig.timing;

import static io.bumpless.rig.timing.MarkdownTable.findQuantile;

import io.bumpless.model.Timing;
import io.bumpless.rig.history.ChangeRecord;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.EventVisitor;
import io.bumpless.runtime.trace.TraceEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** When half, 90% and all of the workers had passed each phase of a change. */
final class ChangePhases {
  /** One worker's part in one change, in Unix microseconds. */
  private record Preparation(String worker, long receivedUs, long appliedUs, long preparedUs) {}

  private final Map<String, List<TraceEvent>> eventsByNode = new TreeMap<>();

  EventVisitor createVisitor(String node) {
    List<TraceEvent> events = eventsByNode.computeIfAbsent(node, _ -> new ArrayList<>());
    return (kind, id, version, peer, unixUs) -> {
      if (kind == EventKind.ASSIGNMENT_RECEIVED
          || kind == EventKind.ASSIGNMENT_APPLIED
          || kind == EventKind.PREPARATION_REPORTED) {
        events.add(new TraceEvent(node, kind, id, version, peer, unixUs));
      }
    };
  }

  String formatTable(Timing timing, List<ChangeRecord> changes) {
    MarkdownTable table =
        new MarkdownTable(
            "The changes: milliseconds from submission until half, 90% and all of the workers that had to prepare had finished the phase.",
            "change",
            "workers",
            "assignment received",
            "assignment applied",
            "prepared",
            "last",
            "committed",
            "activated",
            "applied");
    for (ChangeRecord change : changes) {
      Long committedUs = change.acknowledgedUs();
      Long activationTick = change.activationTick();
      if (committedUs != null
          && activationTick != null
          && !change.id().equals(Scenario.INITIAL_CHANGE_ID)) {
        long startUs = change.submittedUs();
        List<Preparation> workers =
            eventsByNode.values().stream()
                .flatMap(events -> findPreparation(events, startUs, committedUs).stream())
                .toList();
        table.addRow(
            change.id(),
            Integer.toString(workers.size()),
            formatSpread(workers, worker -> worker.receivedUs - startUs),
            formatSpread(workers, worker -> worker.appliedUs - startUs),
            formatSpread(workers, worker -> worker.preparedUs - startUs),
            workers.stream()
                .max(Comparator.comparingLong(Preparation::preparedUs))
                .map(Preparation::worker)
                .orElse(""),
            Long.toString((committedUs - startUs) / 1000),
            Long.toString((timing.getStartUs(activationTick) - startUs) / 1000),
            Long.toString((change.finishedUs() - startUs) / 1000));
      }
    }
    return table.formatText();
  }

  /**
   * A worker's part starts with the assignment that first makes it report an unprepared replica.
   */
  private static Optional<Preparation> findPreparation(
      List<TraceEvent> events, long submittedUs, long committedUs) {
    List<TraceEvent> later =
        events.stream().filter(event -> event.unixUs() >= submittedUs).toList();
    return findEvent(
            later,
            EventKind.PREPARATION_REPORTED,
            report -> report.id() > 0 && report.unixUs() <= committedUs)
        .flatMap(
            report -> {
              Optional<TraceEvent> received =
                  findEvent(
                      later, EventKind.ASSIGNMENT_RECEIVED, event -> event.tick() == report.tick());
              Optional<TraceEvent> applied =
                  findEvent(
                      later, EventKind.ASSIGNMENT_APPLIED, event -> event.tick() == report.tick());
              Optional<TraceEvent> prepared =
                  findEvent(
                      later,
                      EventKind.PREPARATION_REPORTED,
                      event -> event.id() == 0 && event.unixUs() >= report.unixUs());
              return received.isPresent() && applied.isPresent() && prepared.isPresent()
                  ? Optional.of(
                      new Preparation(
                          report.node(),
                          received.get().unixUs(),
                          applied.get().unixUs(),
                          prepared.get().unixUs()))
                  : Optional.empty();
            });
  }

  private static Optional<TraceEvent> findEvent(
      List<TraceEvent> events, EventKind kind, Predicate<TraceEvent> filter) {
    return events.stream().filter(event -> event.kind() == kind && filter.test(event)).findFirst();
  }

  private static String formatSpread(
      List<Preparation> workers, ToLongFunction<Preparation> getter) {
    double[] timesUs = workers.stream().mapToLong(getter).asDoubleStream().toArray();
    return timesUs.length == 0
        ? ""
        : DoubleStream.of(0.5, 0.9, 1)
            .mapToObj(quantile -> Long.toString(Math.round(findQuantile(timesUs, quantile) / 1000)))
            .collect(Collectors.joining(" / "));
  }
}
