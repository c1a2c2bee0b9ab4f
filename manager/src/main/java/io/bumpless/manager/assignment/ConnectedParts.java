package io.bumpless.manager.assignment;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.DisjointSets;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.collections.IntHashSet;

/**
 * The parts into which the inputs of each epoch connect one region. Parts that only another epoch
 * connects switch epochs independently, so they share no fragment.
 */
final class ConnectedParts {
  /** Connects the components whose inputs are the same in all epochs. */
  private final DisjointSets constantSets = new DisjointSets();

  /** Connects the roots of those sets by the inputs of the other components. */
  private final NavigableMap<Long, DisjointSets> setsByEpoch = new TreeMap<>();

  private final Map<Integer, Integer> groupIdsByStream;
  private boolean isSplit;

  ConnectedParts(List<ComponentTimeline> timelines, Map<Integer, Integer> groupIdsByStream) {
    this.groupIdsByStream = groupIdsByStream;
    long firstEpoch =
        timelines.stream()
            .mapToLong(timeline -> timeline.phases().getFirst().firstEpoch())
            .min()
            .orElse(0);
    setsByEpoch.put(firstEpoch, new DisjointSets());
    List<ComponentTimeline> constant = new ArrayList<>();
    List<ComponentTimeline> varying = new ArrayList<>();
    for (ComponentTimeline timeline : timelines) {
      List<ComponentTimeline.Phase> rewirings = timeline.listRewirings();
      if (rewirings.size() == 1 && timeline.findRevision(firstEpoch) != null) {
        constant.add(timeline);
        for (int inputId : timeline.listInputIds()) {
          constantSets.uniteSets(timeline.streamId(), getPublisherId(inputId));
        }
      } else {
        varying.add(timeline);
        rewirings.forEach(
            phase -> setsByEpoch.computeIfAbsent(phase.firstEpoch(), _ -> new DisjointSets()));
      }
    }
    IntHashSet constantRoots = new IntHashSet();
    constant.forEach(timeline -> constantRoots.add(constantSets.findRoot(timeline.streamId())));
    setsByEpoch.keySet().forEach(epoch -> connectEpoch(epoch, varying, constantRoots));
  }

  /** Returns true if some epoch has more than one part. */
  boolean isSplit() {
    return isSplit;
  }

  /** Returns the epochs in which the parts may differ from those before. */
  Set<Long> getEpochs() {
    return setsByEpoch.keySet();
  }

  /** Returns a number that is equal for the components of one part of {@code epoch}. */
  int findPart(int streamId, long epoch) {
    return requireNonNull(setsByEpoch.floorEntry(epoch))
        .getValue()
        .findRoot(constantSets.findRoot(streamId));
  }

  private void connectEpoch(long epoch, List<ComponentTimeline> varying, IntHashSet constantRoots) {
    DisjointSets sets = requireNonNull(setsByEpoch.get(epoch));
    List<Integer> memberIds = new ArrayList<>(constantRoots);
    for (ComponentTimeline timeline : varying) {
      Revision revision = timeline.findRevision(epoch);
      if (revision != null) {
        memberIds.add(timeline.streamId());
        for (int inputId : revision.inputStreamIds()) {
          sets.uniteSets(
              constantSets.findRoot(timeline.streamId()),
              constantSets.findRoot(getPublisherId(inputId)));
        }
      }
    }
    isSplit |= memberIds.stream().map(id -> findPart(id, epoch)).distinct().count() > 1;
  }

  private int getPublisherId(int streamId) {
    return groupIdsByStream.getOrDefault(streamId, streamId);
  }
}
