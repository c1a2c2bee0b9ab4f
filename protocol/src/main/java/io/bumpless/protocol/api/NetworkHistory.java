package io.bumpless.protocol.api;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.HeldValue;
import io.bumpless.model.Network;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.Since;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayAssignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Which components and input groups ran at which ticks. Each version ends before its {@code
 * endTick}, which is {@link Long#MAX_VALUE} while it runs.
 *
 * @param firstTick versions that ended up to this tick may have been dropped
 */
public record NetworkHistory(
    Timing timing, long firstTick, List<ComponentVersion> components, List<GroupVersion> groups) {
  public static final NetworkHistory EMPTY =
      new NetworkHistory(new Timing(1, 0, 0), 0, List.of(), List.of());

  /**
   * One definition of a component, and the change that introduced it.
   *
   * @param streamId equal for the versions that pass one state on
   * @param startsFromInitialState false if it continues a predecessor's state or a saved one
   * @param initialValues by signal, what replaces the held value at {@code firstTick}
   */
  public record ComponentVersion(
      int streamId,
      ComponentDefinition definition,
      String changeId,
      boolean startsFromInitialState,
      long firstTick,
      long endTick,
      @Since(4) Map<String, HeldValue> initialValues) {

    /** The JSON of an earlier release has no initial values. */
    public ComponentVersion {
      initialValues = Objects.requireNonNullElse(initialValues, Map.of());
    }

    public ComponentVersion withEndTick(long tick) {
      return new ComponentVersion(
          streamId, definition, changeId, startsFromInitialState, firstTick, tick, initialValues);
    }
  }

  /** The substations, delayed links and signals of an input group. */
  public record GroupVersion(
      int groupId,
      List<String> gateways,
      List<GatewayAssignment.SubstationPlan> substations,
      List<GatewayAssignment.DelayedLink> delayedLinks,
      long firstTick,
      long endTick,
      @Since(4) List<GatewayAssignment.SignalPlan> signals) {

    GroupVersion withGateways(List<String> hosts) {
      return new GroupVersion(
          groupId, hosts, substations, delayedLinks, firstTick, endTick, signals);
    }

    public GroupVersion withEndTick(long tick) {
      return new GroupVersion(
          groupId, gateways, substations, delayedLinks, firstTick, tick, signals);
    }
  }

  /** Returns the versions that ran at some tick from {@code fromTick} to {@code toTick}. */
  public NetworkHistory selectTicks(long fromTick, long toTick) {
    return selectVersions(
        component -> component.firstTick() <= toTick && component.endTick() > fromTick,
        group -> group.firstTick() <= toTick && group.endTick() > fromTick);
  }

  /** Names the gateways that have each group's history now, because it moves with the members. */
  public NetworkHistory withGateways(IntFunction<Optional<List<String>>> hostsByGroupId) {
    return new NetworkHistory(
        timing,
        firstTick,
        components,
        groups.stream()
            .map(
                group ->
                    group.withGateways(
                        hostsByGroupId.apply(group.groupId()).orElse(group.gateways())))
            .toList());
  }

  public NetworkHistory selectVersions(
      Predicate<ComponentVersion> componentFilter, Predicate<GroupVersion> groupFilter) {
    return new NetworkHistory(
        timing,
        firstTick,
        components.stream().filter(componentFilter).toList(),
        groups.stream().filter(groupFilter).toList());
  }

  /** Like {@link Network#findHeldNames}, also with the slow producers of other regions. */
  public Set<String> findHeldNames() {
    Set<String> names = new HashSet<>(toNetwork().findHeldNames());
    groups.stream()
        .flatMap(group -> group.delayedLinks().stream())
        .filter(link -> link.rates().hasLongPeriod())
        .forEach(link -> names.add(link.producer()));
    return names;
  }

  /**
   * Returns every version as one network, which is valid if they all ran at one tick. Of its
   * signals, only the names are known.
   */
  public Network toNetwork() {
    Map<Integer, String> namesByStream = new HashMap<>();
    components.forEach(
        version -> namesByStream.put(version.streamId(), version.definition().name()));
    List<SubstationSpec> substations = new ArrayList<>();
    for (GroupVersion group : groups) {
      for (GatewayAssignment.SubstationPlan plan : group.substations()) {
        substations.add(
            new SubstationSpec(
                plan.name(),
                requireNonNull(namesByStream.get(plan.commandStreamId())),
                Integer.toString(group.groupId())));
      }
    }
    return new Network(
        timing,
        substations,
        components.stream()
            .map(version -> new ComponentSpec(version.definition(), 1, List.of()))
            .toList(),
        groups.stream()
            .flatMap(group -> group.signals().stream())
            .map(signal -> new SignalSpec(signal.name(), SignalSpec.Type.EVENT))
            .distinct()
            .toList());
  }
}
