package io.bumpless.manager.planning;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.analysis.Mode;
import io.bumpless.protocol.WorkerReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The components of a deployment that are not removed, by ascending stream. Reading each of 24,000
 * takes 10 ms of cache misses, so the next deployment reuses the entries that it shares with this.
 */
final class RunningComponents {
  static final RunningComponents EMPTY = new RunningComponents(List.of(), List.of(), new int[0]);

  private final List<DeployedComponent> components;

  /** With the declared sizes of their states. */
  private final List<Mode.Task> tasks;

  private final int[] streamIds;
  private @Nullable Map<String, Integer> indexesByName;

  private RunningComponents(
      List<DeployedComponent> components, List<Mode.Task> tasks, int[] streamIds) {
    this.components = components;
    this.tasks = tasks;
    this.streamIds = streamIds;
  }

  /** Returns the running components of {@code deployment}. */
  @SuppressWarnings("ReferenceEquality")
  RunningComponents withDeployment(Deployment deployment) {
    int maxCount = deployment.components().size();
    List<DeployedComponent> newComponents = new ArrayList<>(maxCount);
    List<Mode.Task> newTasks = new ArrayList<>(maxCount);
    int[] newIds = new int[maxCount];
    for (DeployedComponent component : deployment.components().values()) {
      int index = newComponents.size();
      boolean isShared = index < components.size() && components.get(index) == component;
      if (isShared || !component.isRemoved()) {
        newComponents.add(component);
        newTasks.add(
            isShared ? tasks.get(index) : createTask(component, component.profile().stateBytes()));
        newIds[index] = isShared ? streamIds[index] : component.streamId();
      }
    }
    RunningComponents next =
        new RunningComponents(newComponents, newTasks, Arrays.copyOf(newIds, newTasks.size()));
    // A stream never changes its name.
    next.indexesByName = Arrays.equals(next.streamIds, streamIds) ? indexesByName : null;
    return next;
  }

  @Nullable DeployedComponent findComponent(String name) {
    Integer index = findIndex(name);
    return index == null ? null : components.get(index);
  }

  @Nullable Integer findStreamId(String name) {
    Integer index = findIndex(name);
    return index == null ? null : streamIds[index];
  }

  /** Returns each component on its targets, with the size to which its state has grown. */
  List<Mode.Task> listTasks(Observation observation) {
    List<Mode.Task> observed = new ArrayList<>(tasks);
    for (WorkerReport.Status status : observation.workers().values()) {
      for (WorkerReport.StateSize size : status.stateSizes()) {
        int index = Arrays.binarySearch(streamIds, size.streamId());
        if (index >= 0 && size.sizeBytes() > observed.get(index).stateBytes()) {
          DeployedComponent component = components.get(index);
          observed.set(index, createTask(component, observation.getStateBytes(component)));
        }
      }
    }
    return observed;
  }

  /** Returns the name of the running component with {@code streamId}. */
  String getName(int streamId) {
    return tasks.get(Arrays.binarySearch(streamIds, streamId)).name();
  }

  private @Nullable Integer findIndex(String name) {
    if (components.isEmpty()) {
      return null;
    }
    if (indexesByName == null) {
      indexesByName = HashMap.newHashMap(tasks.size());
      for (int index = 0; index < tasks.size(); index++) {
        indexesByName.put(tasks.get(index).name(), index);
      }
    }
    return indexesByName.get(name);
  }

  private static Mode.Task createTask(DeployedComponent component, long stateBytes) {
    return new Mode.Task(
        component.spec(),
        component.hosting().targets(),
        component.hosting().plannedFinishUs(),
        stateBytes,
        component.profile().stateFormat());
  }
}
