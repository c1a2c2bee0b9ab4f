package io.bumpless.manager.planning;

import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.plan.NetworkGraph;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds a transition in flight that a change cannot be rebased onto. Locks know only the edited
 * entries; planning also reschedules and rewires others, and routes delayed inputs through groups.
 */
record TransitionConflicts(DesiredState desired, NetworkGraph graph) {
  /**
   * Runs before the placement, which needs a valid network with all transitions.
   *
   * @param editedNames the entries that the change edits or resets
   * @param rewiredNames those that it adds, removes or resets, or gives other inputs
   */
  Optional<Transition> findConflict(Set<String> editedNames, Set<String> rewiredNames) {
    Set<String> downstreamNames = graph.findDownstream(rewiredNames);
    return desired.transitions().stream()
        .filter(other -> editsAny(other, editedNames) || reachesAny(other, downstreamNames))
        .findFirst();
  }

  /** {@code placedNames} are the components whose task differs by {@code planned}. */
  Optional<Transition> findConflict(Transition planned, Set<String> placedNames) {
    Set<String> names = new HashSet<>(placedNames);
    planned.edits().forEach(edit -> names.add(edit.spec().name()));
    Set<Integer> groupIds =
        planned.listEditedGroups().stream().map(GroupPlan::groupId).collect(Collectors.toSet());
    return desired.transitions().stream()
        .filter(
            other ->
                editsAny(other, names)
                    || other.listEditedGroups().stream()
                        .anyMatch(group -> groupIds.contains(group.groupId()))
                    || (other.scope() == null && other.sharesGroupWith(planned)))
        .findFirst();
  }

  /** A change that does not fit beside such a transition may fit after it, or after early moves. */
  Optional<Transition> findInSameRegion(Transition planned) {
    return desired.transitions().stream().filter(planned::sharesGroupWith).findFirst();
  }

  private static boolean editsAny(Transition other, Set<String> names) {
    return other.edits().stream().anyMatch(edit -> names.contains(edit.spec().name()));
  }

  /**
   * Two rewirings with a common component downstream could together form a loop, or disconnect a
   * delayed input from the group that seals it.
   */
  private boolean reachesAny(Transition other, Set<String> downstreamNames) {
    if (downstreamNames.isEmpty()) {
      return false;
    }
    List<ComponentSpec> rewired =
        other.edits().stream()
            .filter(edit -> edit.isRewiring(desired.deployment()))
            .map(Transition.Edit::spec)
            .toList();
    return rewired.stream()
            .anyMatch(spec -> !Collections.disjoint(downstreamNames, spec.definition().inputs()))
        || !Collections.disjoint(
            downstreamNames,
            graph.findDownstream(rewired.stream().map(ComponentSpec::name).toList()));
  }
}
