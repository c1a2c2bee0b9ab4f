package io.bumpless.model.placement;

import io.bumpless.model.analysis.Mode;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Places a few new tasks of a running region without scheduling it again. Each joins the fragment
 * of its last producer, or else that of its first consumer.
 */
final class Attachment {
  private static final Comparator<Mode.Task> BY_FINISH =
      Comparator.comparingLong(Mode.Task::plannedFinishUs);

  private final TaskGraph graph;

  /** By vertex index. Null until the task is placed. */
  private final Mode.@Nullable Task[] placedTasks;

  private Attachment(List<Mode.Task> region) {
    graph = new TaskGraph(region, List.of());
    placedTasks = new Mode.Task[region.size()];
    for (TaskGraph.Vertex vertex : graph.vertices) {
      placedTasks[vertex.index] = vertex.task.hosts().isEmpty() ? null : vertex.task;
    }
  }

  /**
   * Returns the tasks of {@code region} that have no hosts, with hosts. Returns nothing if one has
   * no neighbor with enough replicas, all on eligible workers.
   */
  static Optional<List<Mode.Task>> attachTasks(List<Mode.Task> region, WorkerPool pool) {
    Attachment attachment = new Attachment(region);
    List<TaskGraph.Vertex> added =
        attachment.graph.vertices.stream().filter(vertex -> vertex.task.hosts().isEmpty()).toList();
    added.forEach(vertex -> attachment.joinLastProducer(vertex, pool));
    added.reversed().forEach(vertex -> attachment.joinFirstConsumer(vertex, pool));
    added.forEach(vertex -> attachment.joinLastProducer(vertex, pool));
    List<Mode.Task> tasks = attachment.listPlacedTasks(added).toList();
    return tasks.size() == added.size() ? Optional.of(tasks) : Optional.empty();
  }

  private void joinLastProducer(TaskGraph.Vertex vertex, WorkerPool pool) {
    listPlacedTasks(vertex.producers).max(BY_FINISH).ifPresent(task -> join(vertex, task, pool));
  }

  private void joinFirstConsumer(TaskGraph.Vertex vertex, WorkerPool pool) {
    listPlacedTasks(vertex.consumers).min(BY_FINISH).ifPresent(task -> join(vertex, task, pool));
  }

  private void join(TaskGraph.Vertex vertex, Mode.Task neighbor, WorkerPool pool) {
    List<String> hosts = neighbor.hosts().stream().limit(vertex.task.spec().replicas()).toList();
    if (placedTasks[vertex.index] == null
        && hosts.size() == vertex.task.spec().replicas()
        && pool.getEligibleWorkers().containsAll(hosts)) {
      placedTasks[vertex.index] = vertex.task.withSchedule(hosts, neighbor.plannedFinishUs());
    }
  }

  private Stream<Mode.Task> listPlacedTasks(List<TaskGraph.Vertex> vertices) {
    return vertices.stream().flatMap(vertex -> Stream.ofNullable(placedTasks[vertex.index]));
  }
}
