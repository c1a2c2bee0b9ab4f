package io.bumpless.manager.membership;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.membership.GatewayAvailability.State;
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
 * Keeps the history of each removed group on three gateways that are neither drained nor lost. Such
 * a group has no votes, so a spare just becomes a host, and the former host leaves once the others
 * have the whole history.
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
    List<String> lost = hosts.stream().filter(host -> pool.getState(host).isLost()).toList();
    List<String> remaining = hosts.stream().filter(host -> !lost.contains(host)).toList();
    List<String> staying = remaining.stream().filter(host -> !pool.isDrained(host)).toList();
    if (remaining.isEmpty()) {
      return Optional.empty();
    }
    if (staying.size() < GroupPlan.MEMBER_COUNT) {
      return pool.findSpare(staying, hosts)
          .map(spare -> Stream.concat(hosts.stream(), Stream.of(spare)).toList());
    }
    if (staying.size() < hosts.size() && staying.stream().allMatch(this::hasCopiedHistory)) {
      return Optional.of(staying);
    }
    // A copy waits for every host's answer about ticks that have expired at the others. But of two
    // lost hosts, one may be the only one with the whole history.
    return lost.size() == 1 && pool.getState(lost.getFirst()) == State.ABANDONED
        ? Optional.of(remaining)
        : Optional.empty();
  }

  private boolean hasCopiedHistory(String gateway) {
    return observation.currentNodes().contains(gateway)
        && requireNonNull(observation.gateways().get(gateway)).missingHistoryTickCount() == 0;
  }
}
