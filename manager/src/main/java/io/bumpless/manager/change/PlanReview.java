package io.bumpless.manager.change;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.planning.Plan;
import io.bumpless.manager.planning.Refusals;
import io.bumpless.manager.state.AdministrationLog;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.PlanReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Holds the plan of a change against what its submitter has seen, and against other changes. */
record PlanReview(ClusterState state, Change change) {
  /** Returns why {@code plan}, which has a transition, must be refused all the same. */
  List<String> listRefusals(Plan plan) {
    List<String> refusals =
        new ArrayList<>(describeSharedGroups(requireNonNull(plan.transition())));
    refusals.addAll(describeUnconfirmedDeletions(plan.report()));
    refusals.addAll(describeOverloadByRevert(plan));
    return refusals;
  }

  /** A change that is applied after the review can alter what this one deletes. */
  private List<String> describeUnconfirmedDeletions(PlanReport report) {
    ChangeRequest request = change.request();
    if (request == null || request.deletableComponents() == null) {
      return List.of();
    }
    Set<String> confirmed = Set.copyOf(request.deletableComponents());
    List<String> names =
        report.deletedState().keySet().stream()
            .filter(name -> !confirmed.contains(name))
            .filter(name -> !confirmed.containsAll(report.listDeletions(name)))
            .toList();
    return names.isEmpty()
        ? List.of()
        : List.of(
            "the change would now delete state of "
                + AdministrationLog.formatNames(names)
                + ", which was not confirmed; submit it again");
  }

  /**
   * A revert needs no proof, because it returns to a network that has run. After later changes it
   * does not, and a worker that it overloaded would never catch up with any of its regions.
   */
  private List<String> describeOverloadByRevert(Plan plan) {
    Change reverted =
        change.isRevert() ? state.getChanges().find(change.submission().revertedId()) : null;
    if (reverted == null
        || reverted.result().epoch().number() == state.getDesired().deployment().getEpoch().number()
        || plan.report().marginBeforeUs() < 0) {
      return List.of();
    }
    long periodUs = CostModel.getPeriodUs(requireNonNull(plan.transition()).timing());
    return plan.report().workerLoadsUs().entrySet().stream()
        .filter(load -> load.getValue() > periodUs)
        .map(
            load ->
                "later changes have taken the time of worker %s that the earlier version needs; revert those first, or apply that version with --allow-unproven"
                    .formatted(load.getKey()))
        .toList();
  }

  /** An approver has not seen the plan, and a revert has no preview. */
  List<String> listWarnings(PlanReport report, StateReplacement replacement) {
    List<String> warnings = new ArrayList<>();
    Set<String> deletedNames = new TreeSet<>(report.deletedState().keySet());
    Set<String> replacedNames = replacement.getSizesByComponent().keySet();
    if (!replacedNames.isEmpty() && change.submission().stateMode() != Change.StateMode.RESET) {
      warnings.add(
          "the change starts "
              + AdministrationLog.formatNames(replacedNames)
              + " from a saved state");
      deletedNames.removeAll(replacedNames);
    }
    if (!deletedNames.isEmpty()) {
      warnings.add("the change deletes state of " + AdministrationLog.formatNames(deletedNames));
    }
    warnings.addAll(report.warnings());
    return Refusals.truncateLines(warnings);
  }

  /** A scope cannot lock the name of an automatic group, which only planning chooses. */
  private List<String> describeSharedGroups(Transition planned) {
    Set<String> names = listNewGroups(planned).map(GroupPlan::name).collect(Collectors.toSet());
    return state.getDesired().transitions().stream()
        .filter(other -> !other.changeId().equals(change.getId()))
        .flatMap(
            other ->
                listNewGroups(other)
                    .filter(group -> names.contains(group.name()))
                    .map(
                        group ->
                            "group "
                                + group.name()
                                + " belongs to the unfinished change "
                                + other.changeId()))
        .toList();
  }

  private Stream<GroupPlan> listNewGroups(Transition transition) {
    Map<Integer, GroupPlan> running = state.getDesired().deployment().groups();
    return transition.listEditedGroups().stream()
        .filter(group -> !running.containsKey(group.groupId()));
  }
}
