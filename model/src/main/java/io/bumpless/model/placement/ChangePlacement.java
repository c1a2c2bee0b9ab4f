package io.bumpless.model.placement;

import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.AnalysisCache;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.Placement.Result;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the least disruptive placement under which one change is admitted. In order, it tries the
 * running schedule, an {@link Eviction}, a new schedule on the same hosts, moves within the change,
 * and moves before it.
 */
final class ChangePlacement {
  /** A larger state moves only if moving the smaller ones does not suffice. */
  private static final long SMALL_STATE_BYTES = 16 << 20;

  /** Limits the analyses with which the moves before a change are split into steps. */
  private static final int MAX_STEP_ANALYSIS_COUNT = 24;

  private final Placement placement;
  private final Mode oldMode;
  private final Mode newMode;
  private final Set<String> placedNames;
  private final Predicate<String> isInScope;
  private final AnalysisCache cache;

  ChangePlacement(
      Placement placement,
      Mode oldMode,
      Mode newMode,
      Set<String> placedNames,
      Predicate<String> isInScope,
      AnalysisCache cache) {
    this.placement = placement;
    this.oldMode = oldMode;
    this.newMode = newMode;
    this.placedNames = placedNames;
    this.isInScope = isInScope;
    this.cache = cache;
  }

  /** With {@code allowsEarlyMoves}, the result may have moves that must end before the change. */
  Result findPlacement(boolean allowsEarlyMoves) {
    Result placed = analyzeChange(placement.placeTasks(newMode, placedNames));
    if (placed.isAdmitted()
        || oldMode.tasks().stream().noneMatch(task -> isInScope.test(task.name()))) {
      return placed;
    }
    Optional<Result> evicted = allowsEarlyMoves ? evictFirst(placed.mode()) : Optional.empty();
    if (evicted.isPresent()) {
      return evicted.get();
    }
    Result best = placed;
    for (long maxStateBytes : listMovedStateLimits()) {
      Result next = reschedule(placed.mode(), maxStateBytes);
      if (next.isAdmitted()) {
        return next;
      }
      Optional<Result> staged =
          allowsEarlyMoves && maxStateBytes > 0 && next.admission().marginAfterUs() >= 0
              ? moveFirst(next.mode())
              : Optional.empty();
      if (staged.isPresent()) {
        return staged.get();
      }
      best = isBetterIfUnproven(next, best) ? next : best;
    }
    return best;
  }

  private Optional<Result> evictFirst(Mode placed) {
    Mode target = Eviction.evictTasks(placement, oldMode, placed, placedNames, SMALL_STATE_BYTES);
    return target.equals(placed) ? Optional.empty() : moveFirst(target);
  }

  /** Schedules the scope again. New tasks may go anywhere, whatever {@code placed} gave them. */
  private Result reschedule(Mode placed, long maxStateBytes) {
    Map<String, Mode.Task> oldTasks = oldMode.indexTasks();
    Mode start = placed.mapTasks(task -> prepareTask(task, oldTasks.get(task.name())));
    Set<String> names =
        start.tasks().stream().map(Mode.Task::name).filter(isInScope).collect(Collectors.toSet());
    return analyzeChange(
        placed.withSchedulesOf(
            placement.rescheduleTasks(start, names, maxStateBytes).indexTasks()));
  }

  /** The new schedule holds from the preparation on, so it needs the time of the slower version. */
  private static Mode.Task prepareTask(Mode.Task task, Mode.@Nullable Task old) {
    if (old == null) {
      return task.spec().nodes().isEmpty() ? task.withHosts(List.of()) : task;
    }
    return old.wcetUs() > task.wcetUs()
            && old.inputs().equals(task.inputs())
            && old.spec().hasSamePlacement(task.spec())
        ? new Mode.Task(
            old.spec(), task.hosts(), task.plannedFinishUs(), task.stateBytes(), task.stateFormat())
        : task;
  }

  /**
   * Within a change, the old hosts of a component run its new version until the move has ended, so
   * a move relieves none of them. This moves the running versions to their hosts in {@code target}
   * first, and plans the change as the manager will once they have arrived.
   */
  private Optional<Result> moveFirst(Mode target) {
    Map<String, Mode.Task> targetTasks = target.indexTasks();
    // Tasks with the same old and new hosts move together, so that fragments split least.
    Map<List<List<String>>, Map<String, Mode.Task>> movesByRoute = new LinkedHashMap<>();
    for (Mode.Task task : oldMode.tasks()) {
      List<String> hosts = targetTasks.getOrDefault(task.name(), task).hosts();
      if (!hosts.equals(task.hosts()) && !placedNames.contains(task.name())) {
        movesByRoute
            .computeIfAbsent(List.of(task.hosts(), hosts), _ -> new LinkedHashMap<>())
            .put(task.name(), task.withHosts(hosts));
      }
    }
    List<Map<String, Mode.Task>> routes = List.copyOf(movesByRoute.values());
    Mode moved = oldMode.withSchedulesOf(joinMoves(routes));
    Result change =
        new Result(
            target, Admission.analyzeChange(placement.topology(), moved, target, cache), List.of());
    return change.isAdmitted() ? splitIntoSteps(routes, change) : Optional.empty();
  }

  /** Takes as many of {@code routes} at a time as are admitted, since both their hosts then run. */
  private Optional<Result> splitIntoSteps(List<Map<String, Mode.Task>> routes, Result change) {
    List<Map<String, Mode.Task>> steps = new ArrayList<>();
    List<Map<String, Mode.Task>> remaining = new ArrayList<>(routes);
    Mode running = oldMode;
    long marginUs = change.admission().marginDuringUs();
    int routeCount = remaining.size();
    for (int count = 0; count < MAX_STEP_ANALYSIS_COUNT && !remaining.isEmpty(); count++) {
      List<Map<String, Mode.Task>> taken =
          remaining.subList(0, Math.min(routeCount, remaining.size()));
      Map<String, Mode.Task> moves = joinMoves(taken);
      Mode moved = running.withSchedulesOf(moves);
      Admission step = Admission.analyzeChange(placement.topology(), running, moved, cache);
      if (step.listRefusals().isEmpty() && step.marginDuringUs() >= 0) {
        steps.add(moves);
        taken.clear();
        running = moved;
        marginUs = Math.min(marginUs, step.marginDuringUs());
      } else if (taken.size() > 1) {
        routeCount = Math.ceilDiv(taken.size(), 2);
      } else {
        // A later move may first have to make room for this one.
        remaining.add(remaining.removeFirst());
        routeCount = Math.ceilDiv(remaining.size() - 1, 2) + (remaining.size() == 1 ? 1 : 0);
      }
    }
    long marginBeforeUs =
        Admission.analyzeChange(placement.topology(), oldMode, oldMode, cache).marginBeforeUs();
    return remaining.isEmpty()
        ? Optional.of(
            new Result(
                change.mode(), change.admission().withMargins(marginBeforeUs, marginUs), steps))
        : Optional.empty();
  }

  private static Map<String, Mode.Task> joinMoves(List<Map<String, Mode.Task>> parts) {
    Map<String, Mode.Task> moves = new LinkedHashMap<>();
    parts.forEach(moves::putAll);
    return moves;
  }

  private Result analyzeChange(Mode placed) {
    return new Result(
        placed, Admission.analyzeChange(placement.topology(), oldMode, placed, cache), List.of());
  }

  /** Returns limits that let no running task move, then those with small states, and then all. */
  private List<Long> listMovedStateLimits() {
    return Stream.concat(
            Stream.of(0L),
            newMode.tasks().stream()
                .filter(task -> isInScope.test(task.name()) && task.spec().nodes().isEmpty())
                .map(
                    task ->
                        task.stateBytes() < SMALL_STATE_BYTES ? SMALL_STATE_BYTES : Long.MAX_VALUE))
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * An operator or a revert may accept unproven deadlines. The network should then be proven once
   * the change has ended, or at least overload no worker, which would never catch up.
   */
  private boolean isBetterIfUnproven(Result next, Result best) {
    return next.admission().capacityRefusals().isEmpty()
        && (!best.admission().capacityRefusals().isEmpty()
            || (best.admission().marginAfterUs() < 0 && next.admission().marginAfterUs() >= 0)
            || (addsOverload(best.mode()) && !addsOverload(next.mode())));
  }

  private boolean addsOverload(Mode mode) {
    long periodUs = CostModel.getPeriodUs(mode.timing());
    Map<String, Long> oldLoadsUs = oldMode.computeLoadsUs();
    return mode.computeLoadsUs().entrySet().stream()
        .anyMatch(
            load ->
                load.getValue() > Math.max(periodUs, oldLoadsUs.getOrDefault(load.getKey(), 0L)));
  }
}
