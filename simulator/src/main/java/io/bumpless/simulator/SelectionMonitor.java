package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.ForcedFailure;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.simulator.SubstationFeed.CycleId;
import io.bumpless.worker.snapshot.CheckpointFile;
import io.bumpless.worker.snapshot.DiskSnapshot;
import io.bumpless.worker.snapshot.LayerResolver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Learns from the assignments which states the resolutions have selected, because no reference can
 * compute them.
 */
final class SelectionMonitor {
  /**
   * One component's state after the tick of a selection.
   *
   * @param isLost true if {@code snapshot} only replaces a lost state
   * @param isFailed true if the resolution has failed the later steps of {@code definition}
   */
  record Selection(
      ComponentDefinition definition, byte[] snapshot, boolean isLost, boolean isFailed) {}

  private record Gap(String substation, long firstTick, long lastTick) {}

  private final Simulation simulation;
  private final Map<Long, Map<Integer, Selection>> selectionsByTick = new HashMap<>();
  private final Set<Gap> gaps = new HashSet<>();

  SelectionMonitor(Simulation simulation) {
    this.simulation = simulation;
  }

  boolean hasSelections() {
    return !selectionsByTick.isEmpty();
  }

  Collection<Selection> getSelections(long tick) {
    return selectionsByTick.getOrDefault(tick, Map.of()).values();
  }

  /** Returns true if a resolution has declared the command of {@code id} absent. */
  boolean isInGap(CycleId id) {
    return gaps.stream()
        .anyMatch(
            gap ->
                gap.substation().equals(id.substation())
                    && id.tick() >= gap.firstTick()
                    && id.tick() <= gap.lastTick());
  }

  long getMaxGapTicks() {
    return gaps.stream().mapToLong(gap -> gap.lastTick() + 1 - gap.firstTick()).max().orElse(0);
  }

  /** Returns a network filter that drops nothing. */
  SimulatedNetwork.Filter createFilter() {
    return new AssignmentFilter(this::hasLoggedSelection)
        .observeWorkers(
            (_, assignment) ->
                assignment
                    .regions()
                    .forEach(
                        region ->
                            region.components().forEach(plan -> addSelection(assignment, plan))))
        .observeGateways((_, assignment) -> addGaps(assignment));
  }

  private boolean hasLoggedSelection() {
    return simulation.getPathCount(Resolution.Kind.SELECTION_LOGGED) > 0;
  }

  /**
   * It takes the ordinary cuts after a resolution too, whose states the reference must have as
   * well.
   */
  private void addSelection(WorkerAssignment assignment, WorkerAssignment.ComponentPlan plan) {
    TransferMessage.Selector base = plan.baseSnapshot();
    long tick = plan.cutTick();
    if (plan.restartGeneration() == 0
        || base == null
        || plan.startsFromSavedState()
        || getSelectionsByStream(tick).containsKey(plan.streamId())) {
      return;
    }
    byte[] snapshot = readSnapshot(plan.getHolders(), base);
    if (snapshot == null) {
      return;
    }
    WorkerAssignment.Revision revision =
        plan.revisions().reversed().stream()
            .filter(
                each ->
                    assignment.epochs().stream()
                        .anyMatch(
                            epoch ->
                                epoch.number() == each.epoch() && epoch.activationTick() <= tick))
            .findFirst()
            .orElseThrow();
    getSelectionsByStream(tick)
        .put(
            plan.streamId(),
            new Selection(
                requireNonNull(revision.definition()),
                snapshot,
                plan.failures().stream().anyMatch(ForcedFailure::hasPlaceholderState),
                plan.failures().stream()
                    .anyMatch(
                        failure -> failure.firstTick() == tick + 1 && isDivergence(failure))));
  }

  private static boolean isDivergence(ForcedFailure failure) {
    return failure.cause() == ForcedFailure.Cause.NONDETERMINISM
        || failure.cause() == ForcedFailure.Cause.LOST_HISTORY;
  }

  private Map<Integer, Selection> getSelectionsByStream(long tick) {
    return selectionsByTick.computeIfAbsent(tick, _ -> new TreeMap<>());
  }

  private void addGaps(GatewayAssignment assignment) {
    for (GatewayAssignment.CommandGap gap : assignment.gaps()) {
      assignment.groups().stream()
          .filter(group -> group.groupId() == gap.groupId())
          .flatMap(group -> group.revisions().stream())
          .flatMap(revision -> revision.substations().stream())
          .filter(substation -> substation.commandStreamId() == gap.streamId())
          .forEach(
              substation -> gaps.add(new Gap(substation.name(), gap.firstTick(), gap.lastTick())));
    }
  }

  private byte @Nullable [] readSnapshot(
      Collection<String> holders, TransferMessage.Selector selector) {
    try {
      for (String holder : holders) {
        Storage storage = simulation.getNode(holder).getStorage();
        byte[] snapshot = readSnapshot(storage, selector);
        if (snapshot != null) {
          return snapshot;
        }
      }
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte @Nullable [] readSnapshot(Storage storage, TransferMessage.Selector selector)
      throws IOException {
    List<CheckpointFile.Index> files = new ArrayList<>();
    for (String name : storage.list(CheckpointFile.NAME_PREFIX)) {
      Optional.ofNullable(CheckpointFile.readIndex(storage, name)).ifPresent(files::add);
    }
    List<DiskSnapshot.Layer> layers = LayerResolver.findLayers(files, selector);
    if (layers.isEmpty()) {
      return null;
    }
    DiskSnapshot snapshot = DiskSnapshot.create(storage, layers);
    byte[] bytes = new byte[Math.toIntExact(snapshot.getSizeBytes())];
    return snapshot.read(0, bytes, 0, bytes.length) ? bytes : null;
  }
}
