package io.bumpless.manager.state;

import io.bumpless.model.ComponentProfile;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.HeldValue;
import io.bumpless.model.Since;
import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.InitialValues;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.codec.Removed;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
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
 * @param preparedEpoch its first number; see {@link TransitionOrder}
 * @param scope null if an earlier release planned it, and so locked its regions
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
    @Since(2) List<String> regionNames,
    @Since(4) long preparedEpoch,
    @Since(4) @Nullable Scope scope) {

  /**
   * What stays when the transition is rebased onto others, unlike {@link #groups}.
   *
   * @param groupIds those of its regions, including any that an earlier transition adds or removes
   * @param editedGroupIds those that it adds or alters. All others only advance their epoch
   * @param isRewiring true if it alters a group, or the streams that a component reads
   */
  public record Scope(List<Integer> groupIds, List<Integer> editedGroupIds, boolean isRewiring) {}

  public Transition {
    preparedEpoch = preparedEpoch == 0 ? epoch : preparedEpoch;
  }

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

    /**
     * Returns true if the component is added or removed, or reads other streams than it does now.
     */
    public boolean isRewiring(Deployment deployment) {
      DeployedComponent running = deployment.components().get(streamId);
      return revision != null
          && (running == null
              || !running.revisions().getLast().inputStreamIds().equals(revision.inputStreamIds()));
    }

    private Edit mapRevision(UnaryOperator<WorkerAssignment.Revision> mapper) {
      return revision == null
          ? this
          : new Edit(
              streamId,
              spec,
              profile,
              targets,
              mapper.apply(revision),
              isRewiredOnly,
              plannedFinishUs);
    }
  }

  /** Returns true while it only loads its code and states, and lets all others go first. */
  public boolean isDeferred() {
    return Epoch.isProvisional(epoch);
  }

  /** Returns true if it may alter a group, or the streams that a component reads. */
  public boolean isRewiring() {
    return scope == null || scope.isRewiring();
  }

  /** Returns true if the two switch a common group, so that their epochs must activate in order. */
  public boolean sharesGroupWith(Transition other) {
    return !Collections.disjoint(Set.copyOf(listScopeGroupIds()), other.listScopeGroupIds());
  }

  /** Returns the groups that it adds or alters. */
  public List<GatewayAssignment.GroupPlan> listEditedGroups() {
    return groups.stream().filter(group -> editsGroup(group.groupId())).toList();
  }

  boolean editsGroup(int groupId) {
    return scope == null || scope.editedGroupIds().contains(groupId);
  }

  /**
   * Returns this without what {@link TransitionOrder} restores, so that its size follows its edits.
   */
  public Transition withoutUneditedGroups() {
    return scope == null ? this : rebase(epoch, scope, listEditedGroups(), rehearsedStreamIds);
  }

  /** Returns this under the number {@code newEpoch}. Each of {@code newGroups} has one revision. */
  Transition rebase(
      long newEpoch,
      Scope newScope,
      List<GatewayAssignment.GroupPlan> newGroups,
      List<Integer> newRehearsedIds) {
    return new Transition(
        changeId,
        newEpoch,
        timing,
        newEpoch == epoch ? edits : mapRevisions(revision -> revision.withEpoch(newEpoch)),
        newGroups,
        newRehearsedIds,
        nextId,
        timeoutUs,
        baseEpoch,
        regionNames,
        preparedEpoch,
        newScope);
  }

  /** Returns the signals whose {@link InitialValues} are not determined yet. */
  public List<String> listAwaitedSignals() {
    return edits.stream()
        .flatMap(edit -> Stream.ofNullable(edit.revision()))
        .flatMap(revision -> revision.initialValues().awaitedSignals().stream())
        .distinct()
        .toList();
  }

  /** Returns this with the initial values of each revision taken from {@code valuesBySignal}. */
  public Transition withInitialValues(Map<String, HeldValue> valuesBySignal) {
    return new Transition(
        changeId,
        epoch,
        timing,
        mapRevisions(
            revision ->
                revision.withInitialValues(revision.initialValues().determineFrom(valuesBySignal))),
        groups,
        rehearsedStreamIds,
        nextId,
        timeoutUs,
        baseEpoch,
        regionNames,
        preparedEpoch,
        scope);
  }

  private List<Edit> mapRevisions(UnaryOperator<WorkerAssignment.Revision> mapper) {
    return edits.stream().map(edit -> edit.mapRevision(mapper)).toList();
  }

  private List<Integer> listScopeGroupIds() {
    return scope != null
        ? scope.groupIds()
        : groups.stream().map(GatewayAssignment.GroupPlan::groupId).toList();
  }

  /** Returns those of {@code rehearsals} whose component is edited. */
  public List<ChangeStatus.Rehearsal> selectRehearsals(List<ChangeStatus.Rehearsal> rehearsals) {
    Set<String> names = new HashSet<>();
    edits.forEach(edit -> names.add(edit.spec().name()));
    return rehearsals.stream().filter(rehearsal -> names.contains(rehearsal.component())).toList();
  }

  /** Returns the substations whose epoch the change advances. */
  public List<String> listSubstations() {
    return groups.stream()
        .flatMap(group -> group.revisions().getFirst().substations().stream())
        .map(GatewayAssignment.SubstationPlan::name)
        .toList();
  }
}
