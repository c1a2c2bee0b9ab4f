package io.bumpless.model.analysis;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A placed network, as the analysis sees it.
 *
 * @param tasks one per component, in any order
 */
public record Mode(Timing timing, List<SubstationSpec> substations, List<Task> tasks) {

  /**
   * A component on its workers.
   *
   * @param hosts every worker that steps it; during a move, more than {@code spec.replicas()}
   */
  public record Task(ComponentSpec spec, List<String> hosts, long stateBytes, String stateFormat) {
    public String name() {
      return spec.name();
    }

    public Task withHosts(List<String> newHosts) {
      return new Task(spec, newHosts, stateBytes, stateFormat);
    }

    private boolean hasSameJobs(@Nullable Task other) {
      return other != null
          && hosts.equals(other.hosts)
          && spec.replicas() == other.spec.replicas()
          && spec.definition().wcetUs() == other.spec.definition().wcetUs()
          && spec.definition().inputs().equals(other.spec.definition().inputs());
    }
  }

  Map<String, Task> indexTasks() {
    Map<String, Task> tasksByName = HashMap.newHashMap(tasks.size());
    tasks.forEach(task -> tasksByName.put(task.name(), task));
    return tasksByName;
  }

  /** Returns true if the modes differ in nothing that affects a response time. */
  boolean hasSameJobs(Mode other) {
    Map<String, Task> otherTasks = other.indexTasks();
    return timing.equals(other.timing)
        && substations.size() == other.substations.size()
        && new HashSet<>(substations).containsAll(other.substations)
        && tasks.size() == otherTasks.size()
        && tasks.stream().allMatch(task -> task.hasSameJobs(otherTasks.get(task.name())));
  }

  /** Returns this mode with each task also on the hosts that it has in {@code other}. */
  Mode addHostsOf(Mode other) {
    Map<String, Task> otherTasks = other.indexTasks();
    List<Task> merged = new ArrayList<>(tasks.size());
    for (Task task : tasks) {
      Task otherTask = otherTasks.get(task.name());
      if (otherTask == null || task.hosts().containsAll(otherTask.hosts())) {
        merged.add(task);
      } else {
        List<String> hosts =
            Stream.concat(task.hosts().stream(), otherTask.hosts().stream()).distinct().toList();
        merged.add(task.withHosts(hosts));
      }
    }
    return new Mode(timing, substations, merged);
  }
}
