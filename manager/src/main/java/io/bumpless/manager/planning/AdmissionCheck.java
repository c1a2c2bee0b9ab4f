package io.bumpless.manager.planning;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentProfile;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.Placement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Places the new network of a change, and runs the schedulability and memory analysis on it. */
final class AdmissionCheck {
  private final PlanRequest request;
  private final Mode runningMode;
  private final Mode newMode;

  /** The components whose hosts the change must choose. Repair looks after all others. */
  private final Set<String> placedNames = new HashSet<>();

  AdmissionCheck(PlanRequest request, Map<String, ComponentProfile> profiles, GroupPlanner groups) {
    this.request = request;
    runningMode = Modes.createMode(request.desired().deployment(), request.observation());
    Map<String, Mode.Task> runningTasks = runningMode.indexTasks();
    Network network = request.network();
    List<Mode.Task> tasks = new ArrayList<>();
    for (ComponentSpec spec : network.components()) {
      tasks.add(
          createTask(
              spec, requireNonNull(profiles.get(spec.name())), runningTasks.get(spec.name())));
    }
    List<SubstationSpec> substations =
        network.substations().stream()
            .map(
                spec ->
                    new SubstationSpec(
                        spec.name(), spec.commandFrom(), groups.getGroupName(spec.name())))
            .toList();
    newMode = new Mode(network.timing(), substations, tasks);
  }

  /** Returns the placement and the verdict. Only components of {@code scope} get other hosts. */
  Placement.Result planChange(List<ComponentSpec> scope) {
    Set<String> workers = new HashSet<>(request.observation().workers().keySet());
    request.desired().drainedNodes().forEach(workers::remove);
    Set<String> movableNames = scope.stream().map(ComponentSpec::name).collect(Collectors.toSet());
    Placement placement = new Placement(request.topology(), workers);
    Placement.Result placed =
        request.desired().transitions().isEmpty()
            ? placement.planChange(runningMode, newMode, placedNames, movableNames)
            : planConcurrentChange(placement, movableNames);
    return request.allowsUnproven()
        ? new Placement.Result(placed.mode(), placed.admission().waiveDeadlines())
        : placed;
  }

  /** The change must fit whether the changes in progress are applied or rolled back. */
  private Placement.Result planConcurrentChange(Placement placement, Set<String> movableNames) {
    Mode pendingMode = Modes.createMode(request.desired().createOverlap(), request.observation());
    Placement.Result placed =
        placement.planChange(
            pendingMode, pendingMode.withEdits(runningMode, newMode), placedNames, movableNames);
    Admission alone =
        Admission.analyzeChange(
            request.topology(), runningMode, runningMode.withEdits(pendingMode, placed.mode()));
    Admission worse =
        placed.admission().deadlineRefusals().isEmpty() && !alone.deadlineRefusals().isEmpty()
            ? alone
            : placed.admission();
    return new Placement.Result(
        placed.mode(), worse.withCapacityOf(request.topology(), runningMode, placed.mode()));
  }

  private Mode.Task createTask(
      ComponentSpec spec, ComponentProfile profile, Mode.@Nullable Task old) {
    boolean isReset = request.resetNames().contains(spec.name());
    if (old == null || isReset || !old.spec().hasSamePlacement(spec)) {
      placedNames.add(spec.name());
    }
    return new Mode.Task(
        spec,
        old == null ? List.of() : old.hosts(),
        old == null ? 0 : old.plannedFinishUs(),
        Math.max(profile.stateBytes(), old == null ? 0 : old.stateBytes()),
        // Like a migrated state, a replaced one is held beside the old until the switch.
        isReset ? profile.stateFormat() + " (replaced)" : profile.stateFormat());
  }
}
