package io.bumpless.manager.planning;

import io.bumpless.manager.state.AdministrationLog;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.analysis.RecoveryEstimate;
import io.bumpless.model.placement.Placement;
import io.bumpless.protocol.api.PlanReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Describes a planned transition to the operator. */
final class PlanReporter {
  /** Rehearsal, the commit and the activation take about this many ticks. */
  private static final int EXPECTED_TICKS = 12;

  /** A gigabit link. */
  private static final long EXPECTED_BYTES_PER_US = 125;

  private final PlanRequest request;
  private final List<String> refusals = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private final List<String> added = new ArrayList<>();
  private final List<String> changed = new ArrayList<>();
  private final List<String> moved = new ArrayList<>();
  private final SortedMap<String, Long> deletedState = new TreeMap<>();
  private final SortedMap<String, List<String>> deletedTables = new TreeMap<>();
  private final List<String> removed = new ArrayList<>();
  private long createdBytes;
  private long movedBytes;
  private long migratedBytes;

  PlanReporter(PlanRequest request, List<Transition.Edit> edits) {
    this.request = request;
    edits.forEach(this::addEdit);
    for (Topology.Node node : request.topology().nodes()) {
      if (node.role() != NodeRole.MANAGER && !request.observation().isUp(node.name())) {
        warnings.add(node.name() + " is down; it catches up when it returns");
      }
    }
  }

  /** Returns the state that preparation initializes, copies or migrates. */
  long getPreparedBytes() {
    return createdBytes + movedBytes + migratedBytes;
  }

  PlanReport createReport(
      Transition transition, Placement.Result placed, List<String> otherRefusals) {
    Admission admission = placed.admission();
    RecoveryEstimate recovery = RecoveryEstimate.compute(placed.mode(), admission.workerLoadsUs());
    refusals.addAll(otherRefusals);
    refusals.addAll(describeRefusals(admission));
    if (!admission.listRefusals().isEmpty()) {
      describeUnusedWorkers().ifPresent(refusals::add);
    }
    warnings.addAll(admission.warnings());
    recovery.findWarning(request.network().timing()).ifPresent(warnings::add);
    return new PlanReport(
        request.desired().deployment().getEpoch().number(),
        refusals,
        warnings,
        added,
        changed,
        moved,
        removed,
        transition.listSubstations(),
        deletedState,
        deletedTables,
        movedBytes,
        migratedBytes,
        admission.marginBeforeUs(),
        admission.marginDuringUs(),
        admission.marginAfterUs(),
        estimateDurationUs(request.network().timing(), getPreparedBytes()),
        recovery.durationUs(),
        admission.workerLoadsUs(),
        admission.criticalPath());
  }

  /** Describes the first network of a cluster. */
  static PlanReport reportInitialNetwork(Placement.Result placed) {
    Mode mode = placed.mode();
    Admission admission = placed.admission();
    RecoveryEstimate recovery = RecoveryEstimate.compute(mode, admission.workerLoadsUs());
    return new PlanReport(
        0,
        describeRefusals(admission),
        Stream.concat(admission.warnings().stream(), recovery.findWarning(mode.timing()).stream())
            .toList(),
        mode.tasks().stream().map(Mode.Task::name).sorted().toList(),
        List.of(),
        List.of(),
        List.of(),
        mode.substations().stream().map(SubstationSpec::name).sorted().toList(),
        new TreeMap<>(),
        new TreeMap<>(),
        0,
        0,
        admission.marginBeforeUs(),
        admission.marginDuringUs(),
        admission.marginAfterUs(),
        estimateDurationUs(
            mode.timing(), mode.tasks().stream().mapToLong(Mode.Task::stateBytes).sum()),
        recovery.durationUs(),
        admission.workerLoadsUs(),
        admission.criticalPath());
  }

  private static List<String> describeRefusals(Admission admission) {
    return Stream.concat(
            admission.deadlineRefusals().stream()
                .map(refusal -> refusal + "; --allow-unproven accepts the risk of late cycles"),
            admission.capacityRefusals().stream())
        .toList();
  }

  /** These are why a cluster may refuse what {@code plan --inventory} has admitted. */
  private Optional<String> describeUnusedWorkers() {
    List<String> workers = request.topology().getNames(NodeRole.WORKER);
    List<String> unused =
        workers.stream()
            .filter(
                worker ->
                    !request.observation().isUp(worker)
                        || request.desired().drainedNodes().contains(worker))
            .toList();
    return unused.isEmpty() || unused.size() == workers.size()
        ? Optional.empty()
        : Optional.of(
            "placement could not use %d of the %d workers, which are down or drained: %s"
                .formatted(unused.size(), workers.size(), AdministrationLog.formatNames(unused)));
  }

  private static long estimateDurationUs(Timing timing, long preparedBytes) {
    return timing.getStartUs(EXPECTED_TICKS) + preparedBytes / EXPECTED_BYTES_PER_US;
  }

  private void addEdit(Transition.Edit edit) {
    String name = edit.spec().name();
    DeployedComponent old = request.desired().deployment().components().get(edit.streamId());
    if (old == null) {
      added.add(name);
      createdBytes += edit.profile().stateBytes();

      return;
    }
    long stateBytes = request.observation().getStateBytes(old);
    if (edit.isRemoval()) {
      removed.add(name);
      if (old.profile().isStateful()) {
        deletedState.put(name, stateBytes);
      }
    } else if (request.profiles().containsKey(name)) {
      changed.add(name);
      addDroppedTables(name, stateBytes);
    }
    if (!old.profile().stateFormat().equals(edit.profile().stateFormat())) {
      migratedBytes += stateBytes;
    }
    if (!old.hosting().hosts().containsAll(edit.targets())) {
      moved.add(name);
      movedBytes += stateBytes;
    }
  }

  private void addDroppedTables(String name, long stateBytes) {
    SortedMap<String, Long> sizesByTable = request.droppedTables().get(name);
    if (sizesByTable != null && !sizesByTable.isEmpty()) {
      long maxBytes = sizesByTable.values().stream().mapToLong(Long::longValue).sum();
      deletedState.put(name, Math.min(maxBytes, stateBytes));
      deletedTables.put(name, List.copyOf(sizesByTable.keySet()));
      warnings.add("the new version of " + name + " deletes the tables " + sizesByTable.keySet());
    }
  }
}
