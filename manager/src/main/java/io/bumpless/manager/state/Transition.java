package io.bumpless.manager.state;

import io.bumpless.model.ComponentProfile;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Since;
import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.codec.Removed;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A planned change, as an overlay on the {@link Deployment}. Rolling it back discards the overlay,
 * so it leaves nothing behind.
 *
 * @param groups the scope: each group that switches, with its new revision only; the first decides
 * @param nextId the lowest stream or group identifier that is still unused
 * @param timeoutUs the time allowed for preparation
 * @param baseEpoch the epoch that ran when the change was planned
 * @param regionNames the regions of the scope
 */
public record Transition(
    String changeId,
    long epoch,
    Timing timing,
    List<Edit> edits,
    List<GatewayAssignment.GroupPlan> groups,
    List<Integer> rehearsedStreamIds,
    int nextId,
    @Removed(lastVersion = 3) long timeoutUs,
    @Since(2) long baseEpoch,
    @Since(2) List<String> regionNames) {

  /**
   * A component that is added, changed, moved or removed. A move alone has no {@code revision}, and
   * {@code targets} is empty unless the placement changes.
   *
   * @param isRewiredOnly true if the revision exists only because a producer has a new stream
   * @param plannedFinishUs the new {@link Hosting#plannedFinishUs}, or 0 if that stays
   */
  public record Edit(
      int streamId,
      ComponentSpec spec,
      ComponentProfile profile,
      List<String> targets,
      WorkerAssignment.@Nullable Revision revision,
      @Since(3) boolean isRewiredOnly,
      @Since(4) long plannedFinishUs) {
    public boolean isRemoval() {
      return revision != null && revision.definition() == null;
    }
  }

  /** Returns the components that are edited or rehearsed. */
  public Set<Integer> collectStreamIds() {
    Set<Integer> streamIds = new HashSet<>(rehearsedStreamIds);
    edits.forEach(edit -> streamIds.add(edit.streamId()));
    return streamIds;
  }

  /** Returns those of {@code rehearsals} whose component is edited or rehearsed. */
  List<ChangeStatus.Rehearsal> selectRehearsals(
      List<ChangeStatus.Rehearsal> rehearsals, Deployment deployment) {
    Set<String> names = new HashSet<>();
    edits.forEach(edit -> names.add(edit.spec().name()));
    rehearsedStreamIds.stream()
        .flatMap(streamId -> Stream.ofNullable(deployment.components().get(streamId)))
        .forEach(component -> names.add(component.spec().name()));
    return rehearsals.stream().filter(rehearsal -> names.contains(rehearsal.component())).toList();
  }

  /** Returns the substations whose epoch the change advances. */
  public List<String> listSubstations() {
    return groups.stream()
        .flatMap(group -> group.revisions().getFirst().substations().stream())
        .map(GatewayAssignment.SubstationPlan::name)
        .toList();
  }

  /** Returns the rehearsed components of one region from which no path leads to an edited one. */
  public List<Integer> findDownstreamIds(Deployment overlap, Set<Integer> regionStreamIds) {
    Set<Integer> downstreamIds = new TreeSet<>();
    rehearsedStreamIds.stream().filter(regionStreamIds::contains).forEach(downstreamIds::add);
    Deque<Integer> frontier = new ArrayDeque<>();
    for (Edit edit : edits) {
      if (edit.revision() != null
          && !edit.isRewiredOnly()
          && regionStreamIds.contains(edit.streamId())) {
        frontier.add(edit.streamId());
      }
    }
    while (!frontier.isEmpty()) {
      int streamId = frontier.pop();
      if (downstreamIds.remove(streamId)) {
        frontier.addAll(overlap.getComponent(streamId).revisions().getLast().inputStreamIds());
      }
    }
    return List.copyOf(downstreamIds);
  }
}
