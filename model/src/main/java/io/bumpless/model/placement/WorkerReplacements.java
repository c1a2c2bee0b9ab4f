package io.bumpless.model.placement;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.WorkerPool.Demand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects replacements of workers by spares. A spare takes over the worker's replica indexes and
 * planned finishes, so the fragments and pipelines stay as they are. If it was idle, so do the
 * response time bounds.
 */
public final class WorkerReplacements {
  /** A spare that is not idle must leave most of its time to later changes. */
  private static final int MAX_SHARED_LOAD_PERCENT = 40;

  /** {@code spare} takes the replicas of {@code tasks} from {@code worker}. */
  public record Replacement(String worker, String spare, List<Mode.Task> tasks) {
    /** Returns {@code hosts} with the spare in place of the worker. */
    public List<String> replaceHost(List<String> hosts) {
      return hosts.stream().map(host -> host.equals(worker) ? spare : host).toList();
    }

    Mode applyTo(Mode mode) {
      Set<String> names = tasks.stream().map(Mode.Task::name).collect(Collectors.toSet());
      return mode.mapTasks(
          task -> names.contains(task.name()) ? task.withHosts(replaceHost(task.hosts())) : task);
    }
  }

  private final MoveAdmission admission;
  private final WorkerPool pool;
  private final long maxSharedLoadUs;
  private final Map<String, List<Mode.Task>> tasksByWorker = new HashMap<>();
  private final Map<String, Pipelines> pipelinesByTask = new HashMap<>();
  private final Set<String> movedNames = new HashSet<>();
  private final List<Replacement> replacements = new ArrayList<>();

  /** {@code pendingMode} is the network once the changes in progress are applied, if any are. */
  public WorkerReplacements(Placement placement, Mode mode, @Nullable Mode pendingMode) {
    admission = new MoveAdmission(placement.topology(), mode, pendingMode);
    pool = new WorkerPool(placement, mode);
    long budgetUs = ScheduleSearch.getBudgetUs(new CostModel(placement.topology()), mode.timing());
    maxSharedLoadUs =
        Math.min(budgetUs, CostModel.getPeriodUs(mode.timing())) * MAX_SHARED_LOAD_PERCENT / 100;
    for (List<Mode.Task> region : mode.splitIntoRegions()) {
      Pipelines pipelines = new Pipelines(pool, region);
      for (Mode.Task task : region) {
        pipelinesByTask.put(task.name(), pipelines);
        task.hosts()
            .forEach(host -> tasksByWorker.computeIfAbsent(host, _ -> new ArrayList<>()).add(task));
      }
    }
  }

  /**
   * Returns the tasks that may leave {@code worker}. Those that are pinned to it stay, and so do
   * those with the same hosts, because moving them would split their fragments.
   */
  public List<Mode.Task> listMovableTasks(String worker) {
    List<Mode.Task> tasks = tasksByWorker.getOrDefault(worker, List.of());
    Set<List<String>> pinnedLists =
        tasks.stream()
            .filter(task -> task.spec().nodes().contains(worker))
            .map(Mode.Task::hosts)
            .collect(Collectors.toSet());
    return tasks.stream().filter(task -> !pinnedLists.contains(task.hosts())).toList();
  }

  /**
   * Adds {@code replacement}. Returns false instead if the spare lacks room, is in an unsuitable
   * zone or pipeline, or if another replica of one of the tasks already moves.
   */
  public boolean addReplacement(Replacement replacement) {
    List<Mode.Task> tasks = replacement.tasks();
    if (!hasRoom(replacement.spare(), Demand.sumTasks(tasks))
        || tasks.stream()
            .anyMatch(
                task -> movedNames.contains(task.name()) || !keepsPipelines(replacement, task))) {
      return false;
    }
    for (Mode.Task task : tasks) {
      movedNames.add(task.name());
      getPipelines(task).addHosts(replacement.replaceHost(task.hosts()));
    }
    replacements.add(replacement);
    return true;
  }

  /** Returns those of the added replacements that are admitted together, in their order. */
  public List<Replacement> listAdmitted() {
    return extendAdmitted(List.of(), replacements);
  }

  /** Bisects {@code candidates}, so that a refused one does not hold back the others. */
  private List<Replacement> extendAdmitted(
      List<Replacement> admitted, List<Replacement> candidates) {
    List<Replacement> all = Stream.concat(admitted.stream(), candidates.stream()).toList();
    if (admission.findRefusal(applyReplacements(all)).isEmpty()) {
      return all;
    }
    int middleIndex = candidates.size() / 2;
    return middleIndex == 0
        ? admitted
        : extendAdmitted(
            extendAdmitted(admitted, candidates.subList(0, middleIndex)),
            candidates.subList(middleIndex, candidates.size()));
  }

  private Mode applyReplacements(List<Replacement> applied) {
    Mode mode = admission.mode();
    for (Replacement replacement : applied) {
      mode = replacement.applyTo(mode);
    }
    return mode;
  }

  private boolean hasRoom(String spare, Demand demand) {
    long loadUs = pool.getLoadUs(spare);
    return pool.hasMemoryFor(spare, demand)
        && (loadUs == 0 || loadUs + demand.loadUs() <= maxSharedLoadUs);
  }

  private boolean keepsPipelines(Replacement replacement, Mode.Task task) {
    int index = task.hosts().indexOf(replacement.worker());
    return !task.hosts().contains(replacement.spare())
        && !getPipelines(task).isInOtherPipeline(replacement.spare(), index)
        && getPipelines(task).keepsZones(task.hosts(), index, replacement.spare());
  }

  private Pipelines getPipelines(Mode.Task task) {
    return requireNonNull(pipelinesByTask.get(task.name()));
  }
}
