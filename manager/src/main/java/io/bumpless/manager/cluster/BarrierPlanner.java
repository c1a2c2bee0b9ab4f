package io.bumpless.manager.cluster;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.EpochBarrier;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.StreamReader;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the {@link EpochBarrier}s of one epoch of a region. A value's checksum covers everything
 * upstream of it, so one reader's quorum makes the steps of all those components final. A set of
 * components is a bit set of their indexes in the region.
 */
final class BarrierPlanner {
  private final Region region;
  private final Epoch epoch;
  private final Map<Integer, Integer> indexesByStream = new HashMap<>();
  private final Map<Integer, BitSet> oldUpstreamSets = new HashMap<>();
  private final Map<Integer, BitSet> dependencySets = new HashMap<>();
  private final BitSet commandedSet = new BitSet();
  private final Set<StreamReader> oldReaders = new LinkedHashSet<>();
  private final Set<StreamReader> newReaders = new LinkedHashSet<>();

  private BarrierPlanner(Region region, Epoch epoch, Collection<GroupPlan> groups) {
    this.region = region;
    this.epoch = epoch;
    for (DeployedComponent component : region.components()) {
      indexesByStream.put(component.streamId(), indexesByStream.size());
    }
    region.groups().forEach(this::addCommandReaders);
    oldReaders.forEach(reader -> commandedSet.or(findOldUpstream(reader.streamId())));
    groups.forEach(this::addLinkReaders);
  }

  /**
   * Returns the barriers of the epochs of {@code region} that activate after its cut.
   *
   * @param groups all groups, since those of other regions may read delayed inputs from this one
   */
  static List<EpochBarrier> planBarriers(Region region, Collection<GroupPlan> groups) {
    List<Epoch> epochs =
        region.groups().stream()
            .flatMap(group -> group.revisions().stream())
            .map(GroupRevision::epoch)
            .distinct()
            .sorted(Comparator.comparingLong(Epoch::number))
            .toList();
    return epochs.stream()
        .skip(1)
        .flatMap(epoch -> new BarrierPlanner(region, epoch, groups).listBarriers())
        .toList();
  }

  private void addCommandReaders(GroupPlan group) {
    GroupRevision old = findOldRevision(group);
    if (old != null) {
      oldReaders.addAll(listCommandReaders(group, old));
    }
    for (GroupRevision revision : group.revisions()) {
      if (revision.epoch().number() == epoch.number()) {
        newReaders.addAll(listCommandReaders(group, revision));
      }
    }
  }

  private void addLinkReaders(GroupPlan group) {
    GroupRevision old = findOldRevision(group);
    if (old != null) {
      oldReaders.addAll(listLinkReaders(group, old));
    }
    group.revisions().forEach(revision -> newReaders.addAll(listLinkReaders(group, revision)));
  }

  private Stream<EpochBarrier> listBarriers() {
    return newReaders.stream()
        .map(reader -> new EpochBarrier(reader, epoch, choosePredecessors(reader)))
        .filter(barrier -> !barrier.predecessors().isEmpty());
  }

  /** Prefers the reader itself, then commands, its own group, and few upstream components. */
  private List<StreamReader> choosePredecessors(StreamReader reader) {
    BitSet uncovered = (BitSet) findDependencies(reader.streamId()).clone();
    List<StreamReader> predecessors = new ArrayList<>();
    boolean isOldLink = reader.isDelayedLink() && oldReaders.contains(reader);
    if (isOldLink) {
      // A link skips disputed ticks after a restart, so it covers only what no command does.
      BitSet linkOnly = (BitSet) findOldUpstream(reader.streamId()).clone();
      linkOnly.andNot(commandedSet);
      uncovered.andNot(linkOnly);
    } else if (oldReaders.contains(reader) && removeCovered(uncovered, reader)) {
      predecessors.add(reader);
    }
    if (!uncovered.isEmpty()) {
      List<StreamReader> candidates =
          oldReaders.stream()
              .filter(old -> findOldUpstream(old.streamId()).intersects(uncovered))
              .filter(this::canReachActivation)
              .filter(old -> old.groupId() == reader.groupId() || isInRegion(old))
              .sorted(
                  Comparator.comparing(StreamReader::isDelayedLink)
                      .thenComparing(
                          old ->
                              isOldLink
                                  && !findOldUpstream(old.streamId())
                                      .get(requireNonNull(indexesByStream.get(reader.streamId()))))
                      .thenComparing(old -> old.groupId() != reader.groupId())
                      .thenComparing(old -> findOldUpstream(old.streamId()).cardinality()))
              .toList();
      for (StreamReader candidate : candidates) {
        if (removeCovered(uncovered, candidate)) {
          predecessors.add(candidate);
        }
      }
    }
    return predecessors;
  }

  /** No region waits for another's gateways. A resolution keeps the steps that only they read. */
  private boolean isInRegion(StreamReader reader) {
    return region.groups().stream().anyMatch(group -> group.groupId() == reader.groupId());
  }

  /** A link reads only the newest frames, so it may never get the last of a removed producer. */
  private boolean canReachActivation(StreamReader reader) {
    DeployedComponent producer = findComponent(reader.streamId());
    return !reader.isDelayedLink() || (producer != null && !producer.isRemoved());
  }

  /** Returns true if {@code reader} covers any component of {@code uncovered}. */
  private boolean removeCovered(BitSet uncovered, StreamReader reader) {
    BitSet covered = findOldUpstream(reader.streamId());
    boolean isNeeded = uncovered.intersects(covered);
    uncovered.andNot(covered);
    return isNeeded;
  }

  /** Returns the components whose earlier steps can affect {@code streamId} in the epoch. */
  private BitSet findDependencies(int streamId) {
    BitSet dependencies = dependencySets.get(streamId);
    if (dependencies == null) {
      dependencies = (BitSet) findOldUpstream(streamId).clone();
      dependencySets.put(streamId, dependencies);
      WorkerAssignment.Revision revision = findRevision(streamId, epoch.number());
      for (int inputId : revision == null ? List.<Integer>of() : revision.inputStreamIds()) {
        dependencies.or(findDependencies(inputId));
      }
    }
    return dependencies;
  }

  /**
   * Returns the component of {@code streamId} and those upstream of it before the epoch, unless a
   * cut has made their steps final.
   */
  private BitSet findOldUpstream(int streamId) {
    BitSet upstream = oldUpstreamSets.get(streamId);
    if (upstream == null) {
      upstream = new BitSet();
      oldUpstreamSets.put(streamId, upstream);
      Integer index = indexesByStream.get(streamId);
      WorkerAssignment.Revision revision = findRevision(streamId, epoch.number() - 1);
      if (index != null && revision != null) {
        upstream.set(index, region.components().get(index).cutTick() < epoch.activationTick() - 1);
        for (int inputId : revision.inputStreamIds()) {
          upstream.or(findOldUpstream(inputId));
        }
      }
    }
    return upstream;
  }

  /** Returns null unless {@code streamId} is a component that exists in {@code epochNumber}. */
  private WorkerAssignment.@Nullable Revision findRevision(int streamId, long epochNumber) {
    DeployedComponent component = findComponent(streamId);
    return component == null
        ? null
        : component.revisions().reversed().stream()
            .filter(revision -> revision.epoch() <= epochNumber)
            .findFirst()
            .filter(revision -> revision.definition() != null)
            .orElse(null);
  }

  private @Nullable DeployedComponent findComponent(int streamId) {
    Integer index = indexesByStream.get(streamId);
    return index == null ? null : region.components().get(index);
  }

  private @Nullable GroupRevision findOldRevision(GroupPlan group) {
    return group.revisions().reversed().stream()
        .filter(revision -> revision.epoch().number() < epoch.number())
        .findFirst()
        .orElse(null);
  }

  private static List<StreamReader> listCommandReaders(GroupPlan group, GroupRevision revision) {
    return revision.substations().stream()
        .map(substation -> new StreamReader(group.groupId(), substation.commandStreamId(), false))
        .toList();
  }

  private List<StreamReader> listLinkReaders(GroupPlan group, GroupRevision revision) {
    return revision.delayedLinks().stream()
        .map(DelayedLink::producerStreamId)
        .filter(indexesByStream::containsKey)
        .map(streamId -> new StreamReader(group.groupId(), streamId, true))
        .toList();
  }
}
