package io.bumpless.manager.membership;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry.MemberEdit;
import io.bumpless.protocol.GatewayAssignment.EndedGroup;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Moves the history of removed groups off drained and lost gateways. Such a group has no votes, so
 * a spare just becomes a host, and the drained host leaves once the spare has copied the history.
 */
record EndedGroupPlanner(DesiredState desired, Observation observation, GatewayPool pool) {

  List<MemberEdit> planEdits() {
    List<MemberEdit> edits = new ArrayList<>();
    for (EndedGroup group : desired.endedGroups()) {
      if (group.hasHistory()) {
        planHosts(group.gateways())
            .map(
                hosts ->
                    new MemberEdit(
                        group.groupId(), new Membership(0, hosts), MemberEdit.Step.MOVE_HISTORY))
            .ifPresent(edits::add);
      }
    }
    return edits;
  }

  private Optional<List<String>> planHosts(List<String> hosts) {
    List<String> remaining = hosts.stream().filter(host -> !pool.getState(host).isLost()).toList();
    List<String> staying = remaining.stream().filter(host -> !pool.isDrained(host)).toList();
    // Of two lost hosts, one may be the only one with the whole history.
    if (staying.size() == hosts.size()
        || remaining.isEmpty()
        || remaining.size() < hosts.size() - 1) {
      return Optional.empty();
    }
    if (staying.size() >= GroupPlan.MEMBER_COUNT) {
      return staying.stream().allMatch(this::hasCopiedHistory)
          ? Optional.of(staying)
          : Optional.empty();
    }
    return pool.findSpare(staying, hosts)
        .map(spare -> Stream.concat(remaining.stream(), Stream.of(spare)).toList());
  }

  private boolean hasCopiedHistory(String gateway) {
    return observation.currentNodes().contains(gateway)
        && requireNonNull(observation.gateways().get(gateway)).missingHistoryTickCount() == 0;
  }
}
