package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.Revision;
import io.bumpless.protocol.codec.Removed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * What runs where. It is immutable, so planning and encoding read it off the event loop.
 *
 * @param epochs the epochs that revisions still name, ascending; the last one runs {@code network}
 */
public record Deployment(
    Network network,
    List<Epoch> epochs,
    SortedMap<Integer, DeployedComponent> components,
    @Removed(lastVersion = 3) SortedMap<Integer, GroupPlan> groups) {

  /** Precedes the first substation in the name of a group that the manager forms. */
  public static final String AUTOMATIC_GROUP_PREFIX = "group-";

  private static final Comparator<Epoch> EPOCH_ORDER = Comparator.comparingLong(Epoch::number);

  static final Deployment EMPTY =
      new Deployment(
          new Network(new Timing(1, 0, 0), List.of(), List.of()),
          List.of(new Epoch(0, 0)),
          Collections.emptySortedMap(),
          Collections.emptySortedMap());

  public Deployment {
    components = IdMap.copyOf(components);
    groups = IdMap.copyOf(groups);
  }

  /** Returns the newest epoch; its number is 0 before the first network. */
  public Epoch getEpoch() {
    return epochs.getLast();
  }

  public DeployedComponent getComponent(int streamId) {
    return requireNonNull(components.get(streamId));
  }

  /**
   * Returns the running group of a transition's {@code planned} one, or that if it is new. Its
   * members may have changed since the transition was planned.
   */
  public GroupPlan getCurrentGroup(GroupPlan planned) {
    return groups.getOrDefault(planned.groupId(), planned);
  }

  /** Returns the components that are not removed, by ascending stream. */
  public List<DeployedComponent> listRunningComponents() {
    return components.values().stream().filter(component -> !component.isRemoved()).toList();
  }

  public long getActivationTick(long epochNumber) {
    int index = Collections.binarySearch(epochs, new Epoch(epochNumber, 0), EPOCH_ORDER);
    if (index < 0) {
      throw new IllegalArgumentException("epoch " + epochNumber + " is retired");
    }
    return epochs.get(index).activationTick();
  }

  /**
   * Returns the first running component or substation among {@code names}, or else the first
   * substation. Its region chooses the activation tick of a change that has no effect.
   */
  public String findFirstName(Set<String> names) {
    return Stream.concat(
            network.substations().stream().map(SubstationSpec::name),
            network.components().stream().map(ComponentSpec::name))
        .filter(names::contains)
        .findFirst()
        .orElseGet(() -> network.substations().getFirst().name());
  }

  /** Returns true until the first cut after the creation of {@code component}. */
  public boolean hasNoCheckpoint(DeployedComponent component) {
    return component.revisions().getFirst().epoch() == component.creationEpoch()
        && component.cutTick() < getActivationTick(component.creationEpoch());
  }

  /**
   * Returns the snapshot from which {@code component} replays: the cut's, else {@code origin}. Null
   * stands for the initial state.
   */
  public TransferMessage.@Nullable Selector findBaseSnapshot(
      DeployedComponent component, TransferMessage.@Nullable Selector origin) {
    ComponentTrust trust = component.trust();
    if (trust.isStateLost()
        || (component.isRemoved()
            && getActivationTick(component.revisions().getLast().epoch()) <= component.cutTick())) {
      return null;
    }
    // Until the digest is logged, the selector's range is empty, so that no worker loads the
    // snapshot.
    long maxTick = component.cutTick() - (trust.cutDigest() == null ? 1 : 0);
    return hasNoCheckpoint(component)
        ? origin
        : new TransferMessage.Selector(
            component.streamId(), component.cutTick(), maxTick, trust.cutDigest());
  }

  /**
   * Returns the revision that steps {@code tick}, or null if {@code component} does not exist then.
   */
  public @Nullable Revision findRevisionAt(DeployedComponent component, long tick) {
    for (Revision revision : component.revisions().reversed()) {
      if (getActivationTick(revision.epoch()) <= tick) {
        return revision.definition() == null ? null : revision;
      }
    }
    return null;
  }

  /** Returns true if a resolution fails the step of {@code component} at {@code tick}. */
  public boolean isFailedAt(DeployedComponent component, long tick) {
    Revision revision = findRevisionAt(component, tick);
    return revision != null
        && component.trust().failures().stream()
            .anyMatch(
                failure -> tick >= failure.firstTick() && revision.epoch() <= failure.lastEpoch());
  }

  /** Returns this with the revisions and hosts of {@code transition} added. */
  public Deployment merge(Transition transition, long activationTick, Network newNetwork) {
    return merge(transition, activationTick, newNetwork, RegionMap.EMPTY);
  }

  /** For {@code similar}, see {@link PipelineJoins}. */
  Deployment merge(
      Transition transition, long activationTick, Network newNetwork, RegionMap similar) {
    Epoch epoch = new Epoch(transition.epoch(), activationTick);
    SortedMap<Integer, @Nullable DeployedComponent> newComponents = new TreeMap<>();
    transition
        .edits()
        .forEach(edit -> newComponents.put(edit.streamId(), mergeComponent(edit, epoch.number())));
    SortedMap<Integer, @Nullable GroupPlan> newGroups = new TreeMap<>();
    for (GroupPlan edit : transition.groups()) {
      newGroups.put(edit.groupId(), mergeGroup(edit, transition.editsGroup(edit.groupId()), epoch));
    }
    return withholdNewVotes(
        new Deployment(
            newNetwork,
            append(epochs, epoch).stream().sorted(EPOCH_ORDER).toList(),
            IdMap.applyEdits(components, newComponents),
            IdMap.applyEdits(groups, newGroups)),
        similar);
  }

  private DeployedComponent mergeComponent(Transition.Edit edit, long epoch) {
    DeployedComponent old =
        components.getOrDefault(
            edit.streamId(),
            new DeployedComponent(
                edit.streamId(),
                edit.spec(),
                edit.profile(),
                Hosting.NONE,
                epoch,
                List.of(),
                0,
                ComponentTrust.INITIAL));
    List<String> targets = edit.targets().isEmpty() ? old.hosting().targets() : edit.targets();
    long finishUs =
        edit.plannedFinishUs() == 0 ? old.hosting().plannedFinishUs() : edit.plannedFinishUs();
    return new DeployedComponent(
        edit.streamId(),
        edit.spec(),
        edit.profile(),
        old.hosting().addTargets(targets, edit.spec().replicas()).withPlannedFinish(finishUs),
        old.creationEpoch(),
        edit.revision() == null ? old.revisions() : append(old.revisions(), edit.revision()),
        old.cutTick(),
        edit.isRewiredOnly()
            ? old.trust().extendFailures(old.revisions().getLast().epoch(), epoch)
            : old.trust());
  }

  private GroupPlan mergeGroup(GroupPlan edit, boolean isEdited, Epoch epoch) {
    GroupPlan old =
        groups.getOrDefault(edit.groupId(), edit.withRevisions(edit.name(), 0, List.of()));
    GroupRevision planned =
        edit.revisions()
            .getFirst()
            .mapRates(rates -> rates.resolveTicks(_ -> epoch.activationTick()));
    // Most epochs leave a group as it is, and shared lists are compared at once.
    boolean isRepeated =
        !old.revisions().isEmpty()
            && (!isEdited || planned.hasSameContent(old.revisions().getLast()));
    GroupRevision revision = (isRepeated ? old.revisions().getLast() : planned).withEpoch(epoch);
    return old.withRevisions(edit.name(), old.cutTick(), append(old.revisions(), revision));
  }

  Deployment withEpoch(Epoch epoch) {
    return new Deployment(network, append(epochs, epoch), components, groups);
  }

  /** Returns true if {@code other} runs the same network on the same hosts, whatever its cuts. */
  @SuppressWarnings("ReferenceEquality") // Only a change replaces the network.
  public boolean hasSamePlacement(Deployment other) {
    return network == other.network
        && components.size() == other.components.size()
        && Arrays.stream(IdMap.findChangedIds(components, other.components))
            .allMatch(
                streamId ->
                    components.containsKey(streamId)
                        && other.components.containsKey(streamId)
                        && Objects.equals(
                            getComponent(streamId).hosting(),
                            other.getComponent(streamId).hosting()));
  }

  boolean hasHostings(Map<Integer, Hosting> hostings) {
    return hostings.entrySet().stream()
        .allMatch(
            entry ->
                components.containsKey(entry.getKey())
                    && getComponent(entry.getKey()).hosting().equals(entry.getValue()));
  }

  Deployment withHostings(Map<Integer, Hosting> hostings) {
    return withholdNewVotes(
        editComponents(hostings, DeployedComponent::withHosting), RegionMap.EMPTY);
  }

  private Deployment withholdNewVotes(Deployment next, RegionMap similar) {
    Map<Integer, Hosting> hostings = PipelineJoins.findUnconfirmedHostings(this, next, similar);
    return hostings.isEmpty()
        ? next
        : next.editComponents(hostings, DeployedComponent::withHosting);
  }

  /** Moves the cuts of single components. Their revisions stay until a cut of their region. */
  Deployment withCutTicks(Map<Integer, Long> cutTicks) {
    return editComponents(cutTicks, DeployedComponent::withCutTick);
  }

  public Deployment withTrusts(Map<Integer, ComponentTrust> trusts) {
    return editComponents(
        trusts, (old, trust) -> PipelineJoins.confirmIfRecomputed(old.withTrust(trust)));
  }

  /** Fails every step of the first revision of the components with {@code names}. */
  Deployment withFailedComponents(Set<String> names) {
    return withTrusts(
        components.values().stream()
            .filter(component -> names.contains(component.spec().name()))
            .collect(
                Collectors.toMap(
                    DeployedComponent::streamId,
                    component ->
                        component
                            .trust()
                            .withRestoredFailure(
                                new WorkerAssignment.ForcedFailure(
                                    0,
                                    component.creationEpoch(),
                                    WorkerAssignment.ForcedFailure.Cause.LOST_STATE)))));
  }

  private <T> Deployment editComponents(
      Map<Integer, T> valuesByStream, BiFunction<DeployedComponent, T, DeployedComponent> edit) {
    SortedMap<Integer, @Nullable DeployedComponent> newComponents = new TreeMap<>();
    valuesByStream.forEach(
        (streamId, value) -> {
          DeployedComponent old = components.get(streamId);
          if (old != null) {
            newComponents.put(streamId, edit.apply(old, value));
          }
        });
    return new Deployment(network, epochs, IdMap.applyEdits(components, newComponents), groups);
  }

  /** Records complete cuts, and retires whatever no replay from them can need. */
  Deployment withCuts(List<LogEntry.Cut> cuts) {
    SortedMap<Integer, @Nullable DeployedComponent> componentEdits = new TreeMap<>();
    SortedMap<Integer, @Nullable GroupPlan> groupEdits = new TreeMap<>();
    for (LogEntry.Cut cut : cuts) {
      for (int streamId : cut.streamIds()) {
        DeployedComponent old = components.get(streamId);
        componentEdits.put(streamId, old == null ? null : retireComponent(old, cut));
      }
      for (int groupId : cut.groupIds()) {
        GroupPlan old = groups.get(groupId);
        groupEdits.put(groupId, old == null ? null : retireGroup(old, cut.tick()));
      }
    }
    SortedMap<Integer, DeployedComponent> newComponents =
        IdMap.applyEdits(components, componentEdits);
    LongHashSet namedEpochs = new LongHashSet();
    namedEpochs.add(getEpoch().number());
    for (DeployedComponent component : newComponents.values()) {
      component.revisions().forEach(revision -> namedEpochs.add(revision.epoch()));
    }
    return new Deployment(
        network,
        epochs.stream().filter(epoch -> namedEpochs.contains(epoch.number())).toList(),
        newComponents,
        IdMap.applyEdits(groups, groupEdits));
  }

  private @Nullable DeployedComponent retireComponent(
      DeployedComponent component, LogEntry.Cut cut) {
    List<Revision> retained =
        retainFrom(
            component.revisions(), cut.tick(), revision -> getActivationTick(revision.epoch()));
    return retained.getFirst().definition() == null ? null : component.withCut(cut, retained);
  }

  Deployment withGroups(SortedMap<Integer, GroupPlan> newGroups) {
    return new Deployment(network, epochs, components, newGroups);
  }

  private static @Nullable GroupPlan retireGroup(GroupPlan group, long cutTick) {
    List<GroupRevision> retained =
        retainFrom(group.revisions(), cutTick, revision -> revision.epoch().activationTick());
    return retained.getFirst().substations().isEmpty()
        ? null
        : group.withRevisions(group.name(), cutTick, retained);
  }

  /** Returns the revision in force at {@code tick}, and all later ones. */
  private static <T> List<T> retainFrom(
      List<T> revisions, long tick, ToLongFunction<T> activationTicks) {
    int index = 0;
    while (index + 1 < revisions.size()
        && activationTicks.applyAsLong(revisions.get(index + 1)) <= tick) {
      index++;
    }
    return index == 0 ? revisions : List.copyOf(revisions.subList(index, revisions.size()));
  }

  private static <T> List<T> append(List<T> list, T element) {
    List<T> longer = new ArrayList<>(list);
    longer.add(element);
    return List.copyOf(longer);
  }
}
