package io.bumpless.model.analysis;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.StepRate;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.plan.Fragments;
import io.bumpless.model.plan.ListDifference;
import io.bumpless.model.plan.Regions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A network on its workers, as placement and the analysis see it.
 *
 * @param tasks one per component, in any order
 */
public record Mode(Timing timing, List<SubstationSpec> substations, List<Task> tasks) {

  /**
   * A component on its workers.
   *
   * @param hosts the worker of each replica index; empty before placement
   * @param plannedFinishUs when its fragment ends in the schedule that placement has planned; 0
   *     before that
   */
  public record Task(
      ComponentSpec spec,
      List<String> hosts,
      long plannedFinishUs,
      long stateBytes,
      String stateFormat) {
    /** Creates a task that placement has not scheduled. */
    public Task(ComponentSpec spec, List<String> hosts, long stateBytes, String stateFormat) {
      this(spec, hosts, 0, stateBytes, stateFormat);
    }

    public String name() {
      return spec.name();
    }

    public List<String> inputs() {
      return spec.definition().inputs();
    }

    /** See {@link ComponentSpec#computeLoopUs}. */
    public long wcetUs() {
      return spec.computeLoopUs();
    }

    public StepRate rate() {
      return spec.definition().rate();
    }

    public Task withHosts(List<String> newHosts) {
      return withSchedule(newHosts, plannedFinishUs);
    }

    public Task withSchedule(List<String> newHosts, long newPlannedFinishUs) {
      return new Task(spec, newHosts, newPlannedFinishUs, stateBytes, stateFormat);
    }

    public boolean hasSameSchedule(Task other) {
      return plannedFinishUs == other.plannedFinishUs && hosts.equals(other.hosts);
    }

    /** Returns true if both have one name, replica count, rate and list of inputs. */
    boolean hasSameEdges(Task other) {
      return name().equals(other.name())
          && spec.replicas() == other.spec.replicas()
          && rate().equals(other.rate())
          && inputs().equals(other.inputs());
    }

    public Fragments.Step toStep() {
      return new Fragments.Step(name(), inputs(), hosts, plannedFinishUs, spec.hasLongPeriod());
    }

    /** Returns this task on as many of {@code hostList} as it has replicas. */
    public Task withFirstHosts(List<String> hostList, long newPlannedFinishUs) {
      return withSchedule(
          hostList.size() <= spec.replicas()
              ? hostList
              : List.copyOf(hostList.subList(0, spec.replicas())),
          newPlannedFinishUs);
    }

    /** Returns the replica index of each host of this task, and of {@code other} during a move. */
    Map<String, Integer> indexReplicas(@Nullable Task other) {
      Map<String, Integer> indexes = new LinkedHashMap<>();
      for (Task source : other == null ? List.of(this) : List.of(this, other)) {
        for (int index = 0; index < source.hosts.size(); index++) {
          indexes.putIfAbsent(source.hosts.get(index), index);
        }
      }
      return indexes;
    }

    private boolean demandsAtMost(@Nullable Task other) {
      return other != null
          && spec.replicas() <= other.spec.replicas()
          && spec.definition().wcetUs() <= other.spec.definition().wcetUs()
          && rate().equals(other.rate())
          && plannedFinishUs == other.plannedFinishUs
          && Collections.indexOfSubList(other.hosts, hosts) == 0
          && (inputs().equals(other.inputs()) || Set.copyOf(other.inputs()).containsAll(inputs()));
    }
  }

  /** Returns the mode of a cluster that runs no network. */
  public static Mode createEmpty(Timing timing) {
    return new Mode(timing, List.of(), List.of());
  }

  /** Returns the tasks that {@code other} lacks, or has in another form. */
  public List<Task> findTasksDifferingFrom(Mode other) {
    return ModeDifference.compute(other, this).newEntries().tasks();
  }

  public Map<String, Task> indexTasks() {
    Map<String, Task> tasksByName = HashMap.newHashMap(tasks.size());
    tasks.forEach(task -> tasksByName.put(task.name(), task));
    return tasksByName;
  }

  /** Returns this mode with the hosts and planned finishes of the tasks of {@code tasksByName}. */
  public Mode withSchedulesOf(Map<String, Task> tasksByName) {
    return mapTasks(
        task -> {
          Task other = tasksByName.get(task.name());
          return other == null || other.hasSameSchedule(task)
              ? task
              : task.withSchedule(other.hosts, other.plannedFinishUs);
        });
  }

  /** Returns this mode with the result of {@code mapper} in place of each task. */
  public Mode mapTasks(UnaryOperator<Task> mapper) {
    return new Mode(timing, substations, tasks.stream().map(mapper).toList());
  }

  /** Returns this mode with the edits that turn {@code base} into {@code edited}. */
  public Mode withEdits(Mode base, Mode edited) {
    return new Mode(
        edited.timing,
        mergeEdits(substations, base.substations, edited.substations, SubstationSpec::name),
        mergeEdits(tasks, base.tasks, edited.tasks, Task::name));
  }

  private static <T> List<T> mergeEdits(
      List<T> entries, List<T> base, List<T> edited, Function<T, String> names) {
    Map<String, ListDifference.Edit<T>> editsByName = new LinkedHashMap<>();
    ListDifference.findEdits(base, edited, names)
        .forEach(edit -> editsByName.put(edit.name(), edit));
    return ListDifference.applyEdits(entries, names, editsByName, (edit, _) -> edit.after());
  }

  /** Returns the stepping time per tick of each worker that has a replica. */
  public Map<String, Long> computeLoadsUs() {
    Map<String, Long> loadsUs = new HashMap<>();
    for (Task task : tasks) {
      for (String host : task.hosts()) {
        loadsUs.merge(host, CostModel.getStepUs(task.wcetUs()), Long::sum);
      }
    }
    return loadsUs;
  }

  /** Returns the tasks of each region. Tasks and regions are sorted by name. */
  public List<List<Task>> splitIntoRegions() {
    return splitIntoRegions(findRegions(List.of(this)));
  }

  List<List<Task>> splitIntoRegions(Regions regions) {
    Map<String, List<Task>> tasksByRegion = new HashMap<>();
    for (Task task : tasks) {
      tasksByRegion.computeIfAbsent(regions.getKey(task.name()), _ -> new ArrayList<>()).add(task);
    }
    tasksByRegion.values().forEach(region -> region.sort(Comparator.comparing(Task::name)));
    return tasksByRegion.values().stream()
        .sorted(Comparator.comparing(region -> region.getFirst().name()))
        .toList();
  }

  /** Returns the regions of the union of {@code modes}. */
  static Regions findRegions(List<Mode> modes) {
    Regions regions = new Regions();
    for (Mode mode : modes) {
      regions.addNetwork(
          new Network(mode.timing, mode.substations, mode.tasks.stream().map(Task::spec).toList()),
          substation -> Objects.requireNonNullElse(substation.group(), " " + substation.name()));
    }
    return regions;
  }

  /** Returns true if this adds no step time, replica, edge or time constraint to {@code other}. */
  boolean demandsAtMost(Mode other) {
    Map<String, Task> otherTasks = other.indexTasks();
    return timing.deadlineUs() >= other.timing.deadlineUs()
        && timing.inputWaitUs() <= other.timing.inputWaitUs()
        && new HashSet<>(other.substations).containsAll(substations)
        && tasks.stream().allMatch(task -> task.demandsAtMost(otherTasks.get(task.name())));
  }
}
