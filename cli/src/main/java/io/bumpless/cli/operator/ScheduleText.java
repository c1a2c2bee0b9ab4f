package io.bumpless.cli.operator;

import io.bumpless.cli.Text;
import io.bumpless.model.Timing;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.CriticalPath;
import io.bumpless.protocol.api.PlanReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Formats the critical path and the workers' loads of a plan. */
final class ScheduleText {
  private static final int MAX_ROW_COUNT = 12;

  private static final String FAULT_CONDITION =
      """
      The bound covers the loss of one worker, gateway or zone, with one exception: if a gateway is down and
      an input reaches only one of the other two within the input wait, that one tick can be late.
      """;

  private ScheduleText() {}

  static String describeSchedule(PlanReport plan, Timing timing) {
    CriticalPath path = plan.criticalPath();
    return path == null
        ? ""
        : "\n"
            + describePath(path)
            + "\n"
            + describeLoads(plan.workerLoadsUs(), timing)
            + "\n"
            + FAULT_CONDITION;
  }

  private static String describePath(CriticalPath path) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("CRITICAL PATH", "DONE BY", "STEPS", "COMPONENTS"));
    rows.add(List.of("sealing", Text.formatDuration(path.sealedUs()), "", ""));
    for (CriticalPath.Stage stage : path.stages().stream().limit(MAX_ROW_COUNT).toList()) {
      rows.add(
          List.of(
              stage.worker(),
              Text.formatDuration(stage.finishedUs()),
              Text.formatDuration(stage.stepsUs()),
              Text.formatNames(stage.components())));
    }
    if (path.stages().size() > MAX_ROW_COUNT) {
      rows.add(List.of((path.stages().size() - MAX_ROW_COUNT) + " more fragments", "", "", ""));
    }
    rows.add(
        List.of(
            "delivery to " + path.substation(), Text.formatDuration(path.deliveredUs()), "", ""));
    return Text.formatTable(rows);
  }

  /** Workers with the same utilization share a row, so that a thousand fit on a screen. */
  private static String describeLoads(Map<String, Long> loadsUs, Timing timing) {
    SortedMap<Long, List<String>> workersByPercent = new TreeMap<>(Comparator.reverseOrder());
    loadsUs.forEach(
        (worker, loadUs) ->
            workersByPercent
                .computeIfAbsent(
                    CostModel.getUtilizationPercent(loadUs, timing), _ -> new ArrayList<>())
                .add(worker));
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("UTILIZATION", "WORKERS"));
    workersByPercent.forEach(
        (percent, workers) -> rows.add(List.of(percent + "%", Text.formatNames(workers))));
    return Text.formatTable(rows);
  }
}
