package io.bumpless.manager.state;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.NetworkHistory.ComponentVersion;
import io.bumpless.protocol.api.NetworkHistory.GroupVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Extends the {@link NetworkHistory} at each activation, and drops what has expired. */
final class HistoryRecorder {
  /** As long as gateways keep results. */
  private static final Duration RETENTION = Duration.ofDays(8);

  private static final int MAX_ENDED_VERSION_COUNT = 50_000;

  private HistoryRecorder() {}

  /**
   * Returns {@code history} with {@code transition} activated at {@code tick}.
   *
   * @param startsFromInitialState tells by stream whether a component has no earlier or saved state
   */
  static NetworkHistory addActivation(
      NetworkHistory history,
      Transition transition,
      long tick,
      Predicate<Integer> startsFromInitialState) {
    List<ComponentVersion> components =
        addComponents(history.components(), transition, tick, startsFromInitialState);
    List<GroupVersion> groups = addGroups(history.groups(), transition, tick);
    long countLimitTick =
        Stream.concat(
                components.stream().map(ComponentVersion::endTick),
                groups.stream().map(GroupVersion::endTick))
            .filter(endTick -> endTick != Long.MAX_VALUE)
            .sorted(Comparator.reverseOrder())
            .skip(MAX_ENDED_VERSION_COUNT)
            .findFirst()
            .orElse(history.firstTick());
    long firstTick =
        Math.max(countLimitTick, tick - RETENTION.toSeconds() * transition.timing().rateHz());
    // Another region may have activated a change at a later tick already.
    return new NetworkHistory(transition.timing(), firstTick, components, groups)
        .selectTicks(firstTick, Long.MAX_VALUE);
  }

  /**
   * Adds the versions of {@code deployment} that {@code history} lacks. Earlier releases lost some.
   */
  static NetworkHistory restoreRunningVersions(NetworkHistory history, Deployment deployment) {
    NetworkHistory running = history.selectTicks(Long.MAX_VALUE - 1, Long.MAX_VALUE);
    Set<Integer> streamIds =
        running.components().stream().map(ComponentVersion::streamId).collect(Collectors.toSet());
    Set<Integer> groupIds =
        running.groups().stream().map(GroupVersion::groupId).collect(Collectors.toSet());
    List<ComponentVersion> components = new ArrayList<>(history.components());
    for (DeployedComponent component : deployment.listRunningComponents()) {
      if (!streamIds.contains(component.streamId())) {
        long tick = deployment.getActivationTick(component.revisions().getLast().epoch());
        components.add(
            new ComponentVersion(
                component.streamId(),
                component.spec().definition(),
                "",
                false,
                tick,
                Long.MAX_VALUE,
                Collections.emptySortedMap()));
      }
    }
    List<GroupVersion> groups = new ArrayList<>(history.groups());
    for (GatewayAssignment.GroupPlan plan : deployment.groups().values()) {
      GatewayAssignment.GroupRevision revision = plan.revisions().getLast();
      if (!groupIds.contains(plan.groupId()) && !revision.substations().isEmpty()) {
        groups.add(createGroupVersion(plan, revision.epoch().activationTick()));
      }
    }
    return new NetworkHistory(history.timing(), history.firstTick(), components, groups);
  }

  private static GroupVersion createGroupVersion(GatewayAssignment.GroupPlan plan, long tick) {
    GatewayAssignment.GroupRevision revision = plan.revisions().getLast();
    return new GroupVersion(
        plan.groupId(),
        plan.gateways(),
        revision.substations(),
        revision.delayedLinks(),
        tick,
        Long.MAX_VALUE,
        revision.signals());
  }

  private static List<ComponentVersion> addComponents(
      List<ComponentVersion> known,
      Transition transition,
      long tick,
      Predicate<Integer> startsFromInitialState) {
    List<ComponentVersion> added = new ArrayList<>();
    Set<Integer> endedIds = new HashSet<>();
    for (Transition.Edit edit : transition.edits()) {
      if (edit.revision() != null) {
        endedIds.add(edit.streamId());
        ComponentDefinition definition = edit.revision().definition();
        if (definition != null) {
          added.add(
              new ComponentVersion(
                  edit.streamId(),
                  definition,
                  transition.changeId(),
                  startsFromInitialState.test(edit.streamId()),
                  tick,
                  Long.MAX_VALUE,
                  edit.revision().initialValues().valuesBySignal()));
        }
      }
    }
    return Stream.concat(
            known.stream()
                .map(
                    version ->
                        version.endTick() > tick && endedIds.contains(version.streamId())
                            ? version.withEndTick(tick)
                            : version),
            added.stream())
        .toList();
  }

  /** Most changes leave a group's members as they are, and then add no version. */
  private static List<GroupVersion> addGroups(
      List<GroupVersion> known, Transition transition, long tick) {
    Map<Integer, GroupVersion> added = new LinkedHashMap<>();
    for (GatewayAssignment.GroupPlan plan : transition.groups()) {
      added.put(plan.groupId(), createGroupVersion(plan, tick));
    }
    List<GroupVersion> groups = new ArrayList<>();
    for (GroupVersion version : known) {
      GroupVersion successor = version.endTick() > tick ? added.get(version.groupId()) : null;
      boolean isUnchanged =
          successor != null
              && successor.substations().equals(version.substations())
              && successor.delayedLinks().equals(version.delayedLinks())
              && successor.signals().equals(version.signals());
      if (isUnchanged) {
        added.remove(version.groupId());
      }
      groups.add(successor == null || isUnchanged ? version : version.withEndTick(tick));
    }
    added.values().stream()
        .filter(version -> !version.substations().isEmpty())
        .forEach(groups::add);
    return groups;
  }
}
