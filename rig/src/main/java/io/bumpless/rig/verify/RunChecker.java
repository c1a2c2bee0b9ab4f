package io.bumpless.rig.verify;

import io.bumpless.node.launch.ClusterSize;
import io.bumpless.rig.history.FaultRecord;
import io.bumpless.rig.history.History;
import io.bumpless.rig.history.RunRecord;
import io.bumpless.rig.scenario.Action;
import io.bumpless.rig.scenario.Scenario;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Checks that a run was the one that its scenario asks for: as long, and with every fault. */
final class RunChecker {
  private static final String SHORT_RUN = "short_run";
  private static final String FAULT_NOT_INJECTED = "fault_not_injected";

  /** The violations that say nothing against the cluster. */
  static final Set<String> INCOMPLETE_RUN_KINDS = Set.of(SHORT_RUN, FAULT_NOT_INJECTED);

  private RunChecker() {}

  static void checkRun(Scenario scenario, History history, Violations violations) {
    RunRecord run = history.run();
    run.errors().forEach(error -> violations.report("run_error", error));
    long tickCount = run.lastTick() + 1 - run.measuredFromTick();
    if (tickCount < scenario.getTiming().countTicks(scenario.durationUs())) {
      violations.report(SHORT_RUN, "the run has " + tickCount + " measured ticks");
    }
    List<FaultRecord> unmatched = new ArrayList<>(history.faults());
    // A fault of the leader matches any manager, so it must not take a named manager's record.
    Comparator<Action.Fault> leaderLast =
        Comparator.comparing(fault -> fault.nodes().contains(Action.Fault.MANAGER_LEADER));
    for (Action.Fault fault : scenario.getFaults().stream().sorted(leaderLast).toList()) {
      unmatched.stream()
          .filter(record -> isRecordOf(record, fault, scenario.cluster()))
          .findFirst()
          .ifPresentOrElse(
              unmatched::remove,
              () ->
                  violations.report(
                      FAULT_NOT_INJECTED, fault.effect().getName() + " of " + fault.nodes()));
    }
  }

  private static boolean isRecordOf(FaultRecord record, Action.Fault fault, ClusterSize cluster) {
    return record.fault().equals(fault.effect().getName())
        && record.nodes().size() == fault.nodes().size()
        && fault.getCandidateNodes(cluster).containsAll(record.nodes())
        && fault.nodes().stream()
            .allMatch(
                node -> node.equals(Action.Fault.MANAGER_LEADER) || record.nodes().contains(node));
  }
}
