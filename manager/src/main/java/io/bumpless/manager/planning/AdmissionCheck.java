package io.bumpless.manager.planning;

import io.bumpless.manager.state.Deployment;
import io.bumpless.model.ComponentProfile;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.AnalysisCache;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.Placement;
import io.bumpless.model.plan.ListDifference;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Places the new network of a change, and runs the schedulability and memory analysis on it. */
final class AdmissionCheck {
  private final PlanRequest request;
  private final AnalysisCache cache;
  private final RunningComponents running;
  private final Mode runningMode;
  private final Mode newMode;

  /** The components whose hosts the change must choose. Repair looks after all others. */
  private final Set<String> placedNames = new HashSet<>();

  /**
   * False while the edits only swap code, and need no more time or memory than the running
   * versions.
   */
  private boolean addsDemand;

  /** {@code edited} has the components that are added, edited or reset, in topological order. */
  AdmissionCheck(
      PlanRequest request,
      RunningComponents running,
      List<ComponentSpec> edited,
      Function<String, ComponentProfile> profiles,
      GroupPlanner groups,
      AnalysisCache cache) {
    this.request = request;
    this.cache = cache;
    this.running = running;
    runningMode = Modes.createMode(request.desired().deployment(), running, request.observation());
    Map<String, Optional<ComponentSpec>> components = new LinkedHashMap<>();
    edited.forEach(spec -> components.put(spec.name(), Optional.of(spec)));
    request
        .diff()
        .components()
        .forEach(edit -> components.putIfAbsent(edit.name(), Optional.empty()));
    Map<String, Optional<SubstationSpec>> substations = new LinkedHashMap<>();
    request
        .diff()
        .substations()
        .forEach(edit -> substations.put(edit.name(), Optional.ofNullable(edit.after())));
    newMode =
        new Mode(
            request.network().timing(),
            ListDifference.applyEdits(
                runningMode.substations(),
                SubstationSpec::name,
                substations,
                (edit, _) -> edit.map(spec -> addGroupName(spec, groups)).orElse(null)),
            ListDifference.applyEdits(
                runningMode.tasks(),
                Mode.Task::name,
                components,
                (edit, old) ->
                    edit.map(spec -> createTask(spec, profiles.apply(spec.name()), old))
                        .orElse(null)));
  }

  Mode getRunningMode() {
    return runningMode;
  }

  /**
   * Returns the running network with this change, placed, and the verdict. Only components in scope
   * get other hosts.
   *
   * @param isAlone true to leave the transitions in flight out of the analysis
   */
  Placement.Result planChange(Predicate<String> isInScope, boolean isAlone) {
    Set<String> workers = new HashSet<>(request.observation().workers().keySet());
    request.desired().drainedNodes().forEach(workers::remove);
    Placement placement = new Placement(request.topology(), workers, request.slowNodes());
    Placement.Result placed =
        isAlone
            ? planWithTarget(workers)
                .orElseGet(
                    () ->
                        placement.planChange(
                            runningMode,
                            newMode,
                            placedNames,
                            isInScope,
                            /* allowsEarlyMoves= */ !request.allowsUnproven(),
                            cache))
            : planConcurrentChange(placement, isInScope);
    return request.allowsUnproven()
        ? placed.withAdmission(placed.admission().waiveDeadlines())
        : placed;
  }

  /** Returns the schedule for which early moves have made room, if that is still admitted. */
  private Optional<Placement.Result> planWithTarget(Set<String> workers) {
    Map<String, Mode.Task> targetTasks = request.targetTasks();
    if (targetTasks.isEmpty()
        || !targetTasks.values().stream().allMatch(task -> workers.containsAll(task.hosts()))) {
      return Optional.empty();
    }
    Mode target = newMode.withSchedulesOf(targetTasks);
    Admission admission = Admission.analyzeChange(request.topology(), runningMode, target, cache);
    return Optional.of(new Placement.Result(target, admission, List.of()))
        .filter(Placement.Result::isAdmitted);
  }

  /** The change must fit whether the changes in progress are applied or rolled back. */
  private Placement.Result planConcurrentChange(Placement placement, Predicate<String> isInScope) {
    if (!addsDemand && request.diff().keepsEdges()) {
      Placement.Result swapped =
          new Placement.Result(
              newMode,
              Admission.analyzeChange(request.topology(), runningMode, newMode, cache),
              List.of());
      if (swapped.isAdmitted()) {
        return swapped;
      }
    }
    Deployment overlap = request.desired().createOverlap();
    Mode pendingMode =
        Modes.createMode(overlap, running.withDeployment(overlap), request.observation());
    Placement.Result placed =
        placement.planChange(
            pendingMode,
            pendingMode.withEdits(runningMode, newMode),
            placedNames,
            isInScope,
            /* allowsEarlyMoves= */ false,
            cache);
    Mode aloneMode = runningMode.withEdits(pendingMode, placed.mode());
    Admission alone = Admission.analyzeChange(request.topology(), runningMode, aloneMode, cache);
    Admission worse =
        placed.admission().deadlineRefusals().isEmpty() && !alone.deadlineRefusals().isEmpty()
            ? alone
            : placed.admission();
    return new Placement.Result(
        aloneMode, worse.withCapacityOf(request.topology(), runningMode, placed.mode()), List.of());
  }

  private static SubstationSpec addGroupName(SubstationSpec spec, GroupPlanner groups) {
    return new SubstationSpec(spec.name(), spec.commandFrom(), groups.getGroupName(spec.name()));
  }

  private Mode.Task createTask(
      ComponentSpec spec, ComponentProfile profile, Mode.@Nullable Task old) {
    boolean isReset = request.resetNames().contains(spec.name());
    if (old == null || isReset || !old.spec().hasSamePlacement(spec)) {
      placedNames.add(spec.name());
    }
    addsDemand |=
        old == null
            || placedNames.contains(spec.name())
            || spec.definition().wcetUs() > old.wcetUs()
            || !spec.definition().rate().equals(old.spec().definition().rate())
            || profile.stateBytes() > old.stateBytes()
            || !profile.stateFormat().equals(old.stateFormat());
    return new Mode.Task(
        spec,
        old == null ? List.of() : old.hosts(),
        old == null ? 0 : old.plannedFinishUs(),
        Math.max(profile.stateBytes(), old == null ? 0 : old.stateBytes()),
        // Like a migrated state, a replaced one is held beside the old until the switch.
        isReset ? profile.stateFormat() + " (replaced)" : profile.stateFormat());
  }
}
