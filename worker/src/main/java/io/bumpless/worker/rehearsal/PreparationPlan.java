package io.bumpless.worker.rehearsal;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** What one worker must prepare for one epoch. It is built off the event loop, then immutable. */
public final class PreparationPlan {
  final long epoch;
  final List<RehearsalTask> tasks = new ArrayList<>();

  /** The replicas that the epoch gives a revision with code. */
  final IntHashSet revisedIds = new IntHashSet();

  /** The replicas that have a task other than a delayed check. */
  final IntHashSet rehearsedIds = new IntHashSet();

  /** By producer, the index of a task for each of its inputs from that producer. */
  final Int2ObjectHashMap<IntArrayList> consumersByProducer = new Int2ObjectHashMap<>();

  /** The producers that have no task on this worker. */
  final Set<Integer> remoteProducerIds = new TreeSet<>();

  final Map<Integer, Set<Integer>> liveInputIdsByRegion = new TreeMap<>();

  final List<RehearsalTask> delayedTasks = new ArrayList<>();

  /** See {@link WorkerAssignment.Preparation#lastActivationTick}. */
  long lastActivationTick;

  /** The revised and rehearsed replicas, in ascending order. */
  int[] streamIds = {};

  private PreparationPlan(long epoch) {
    this.epoch = epoch;
  }

  /** Returns the plans of {@code worker} by epoch. Unchanged ones are those of {@code previous}. */
  public static Map<Long, PreparationPlan> createAll(
      WorkerAssignment assignment, String worker, Map<Long, PreparationPlan> previous) {
    Map<Long, PreparationPlan> plans = new TreeMap<>();
    Set<Long> pendingEpochs =
        assignment.epochs().stream()
            .filter(epoch -> epoch.activationTick() == Epoch.NOT_ACTIVATED)
            .map(Epoch::number)
            .collect(Collectors.toSet());
    for (WorkerAssignment.RegionPlan region : assignment.regions()) {
      if (region.preparations().isEmpty() && region.delayedChecks().isEmpty()) {
        continue;
      }
      Map<Integer, WorkerAssignment.ComponentPlan> components = new LinkedHashMap<>();
      region.components().stream()
          .filter(component -> component.hosts().contains(worker))
          .forEach(component -> components.put(component.streamId(), component));
      for (WorkerAssignment.Preparation preparation : region.preparations()) {
        plans
            .computeIfAbsent(preparation.epoch(), PreparationPlan::new)
            .addComponents(region.regionId(), preparation, components.values(), pendingEpochs);
      }
      for (WorkerAssignment.DelayedCheck check : region.delayedChecks()) {
        WorkerAssignment.ComponentPlan component = components.get(check.streamId());
        if (component != null) {
          plans
              .computeIfAbsent(check.epoch(), PreparationPlan::new)
              .addDelayedCheck(
                  region.regionId(), check, findRevision(component, check.revisionEpoch()));
        }
      }
    }
    plans.replaceAll((epoch, plan) -> plan.finish(previous.get(epoch)));
    return plans;
  }

  /**
   * The edits of earlier {@code pendingEpochs} do not run yet, so they are rehearsed like its own.
   */
  private void addComponents(
      int regionId,
      WorkerAssignment.Preparation preparation,
      Collection<WorkerAssignment.ComponentPlan> components,
      Set<Long> pendingEpochs) {
    lastActivationTick = Math.max(lastActivationTick, preparation.lastActivationTick());
    Set<Integer> producerIds = new HashSet<>(preparation.rehearsedStreamIds());
    Set<Integer> downstreamIds = new HashSet<>(preparation.downstreamIds());
    for (WorkerAssignment.ComponentPlan component : components) {
      int streamId = component.streamId();
      WorkerAssignment.Revision revision = findRevision(component, epoch);
      if (revision.epoch() == epoch && revision.definition() != null) {
        revisedIds.add(streamId);
      }
      if (!producerIds.contains(streamId) || revision.definition() == null) {
        continue;
      }
      boolean isPending = pendingEpochs.contains(revision.epoch());
      WorkerAssignment.Revision running =
          isPending ? findRevision(component, revision.epoch() - 1) : revision;
      RehearsalTask.Kind kind =
          (isPending && running.epoch() == revision.epoch())
                  || !Objects.equals(running.definition(), revision.definition())
              ? RehearsalTask.Kind.EDITED
              : downstreamIds.contains(streamId)
                  ? RehearsalTask.Kind.DOWNSTREAM
                  : RehearsalTask.Kind.INTERMEDIATE;
      Map<Integer, Integer> producerIdsByInput = new TreeMap<>();
      revision.inputStreamIds().stream()
          .filter(producerIds::contains)
          .forEach(inputId -> producerIdsByInput.put(inputId, inputId));
      rehearsedIds.add(streamId);
      tasks.add(
          new RehearsalTask(
              epoch,
              regionId,
              streamId,
              kind,
              revision.epoch(),
              revision.inputStreamIds(),
              producerIdsByInput,
              kind == RehearsalTask.Kind.EDITED ? List.of() : running.inputStreamIds(),
              /* sharesOutputs= */ true));
    }
  }

  private void addDelayedCheck(
      int regionId, WorkerAssignment.DelayedCheck check, WorkerAssignment.Revision revision) {
    tasks.add(
        new RehearsalTask(
            epoch,
            regionId,
            check.streamId(),
            RehearsalTask.Kind.DELAYED,
            revision.epoch(),
            revision.inputStreamIds(),
            check.producerIdsByInput(),
            revision.inputStreamIds(),
            check.sharesOutputs()));
  }

  /** Returns {@code previous} if it is equal, and otherwise this plan with its indexes. */
  private PreparationPlan finish(@Nullable PreparationPlan previous) {
    if (previous != null
        && previous.tasks.equals(tasks)
        && previous.revisedIds.equals(revisedIds)) {
      return previous;
    }
    for (int index = 0; index < tasks.size(); index++) {
      RehearsalTask task = tasks.get(index);
      for (int producerId : task.producerIdsByInput().values()) {
        consumersByProducer.computeIfAbsent(producerId, _ -> new IntArrayList()).addInt(index);
        remoteProducerIds.add(producerId);
      }
      if (task.kind() == RehearsalTask.Kind.DELAYED) {
        delayedTasks.add(task);
      }
      if (task.readsLiveInputs()) {
        task.listLiveInputIds()
            .forEach(
                liveInputIdsByRegion.computeIfAbsent(task.regionId(), _ -> new TreeSet<>())::add);
      }
    }
    tasks.stream()
        .filter(RehearsalTask::sharesOutputs)
        .forEach(task -> remoteProducerIds.remove(task.streamId()));
    streamIds =
        Stream.concat(revisedIds.stream(), rehearsedIds.stream())
            .mapToInt(Integer::intValue)
            .sorted()
            .distinct()
            .toArray();
    return this;
  }

  /** Returns the revision in force in {@code epoch}, or else the first. */
  private static WorkerAssignment.Revision findRevision(
      WorkerAssignment.ComponentPlan component, long epoch) {
    List<WorkerAssignment.Revision> revisions = component.revisions();
    int index = revisions.size() - 1;
    while (index > 0 && revisions.get(index).epoch() > epoch) {
      index--;
    }
    return revisions.get(index);
  }
}
