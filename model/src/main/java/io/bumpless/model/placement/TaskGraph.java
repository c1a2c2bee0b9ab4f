package io.bumpless.model.placement;

import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.plan.TopologicalOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The same-tick edges between tasks, and the properties of a task that no schedule changes. */
final class TaskGraph {
  /** One task. A source is a task that reads only sealed inputs. */
  static final class Vertex {
    final Mode.Task task;

    /** The position in topological order. */
    final int index;

    final long costUs;
    final List<Vertex> producers = new ArrayList<>(1);
    final List<Vertex> consumers = new ArrayList<>(1);

    /** The longest path from the seal to its end. */
    long headUs;

    /** The longest path from its start to the end of the cycle. */
    long tailUs;

    /** Its cost, and that of all tasks whose longest path from the seal leads through it. */
    long subtreeUs;

    /** The longest step on its longest path to the end of the cycle, such as its estimator. */
    Vertex anchor = this;

    private @Nullable Vertex criticalProducer;
    private @Nullable Vertex criticalConsumer;

    private Vertex(Mode.Task task, int index) {
      this.task = task;
      this.index = index;
      costUs = CostModel.getStepUs(task.wcetUs());
    }
  }

  /** In topological order. */
  final List<Vertex> vertices = new ArrayList<>();

  /** Sources whose longest paths join early are adjacent. */
  final List<Vertex> sources = new ArrayList<>();

  TaskGraph(List<Mode.Task> tasks) {
    Map<String, Vertex> verticesByName = HashMap.newHashMap(tasks.size());
    for (Mode.Task task : TopologicalOrder.sort(tasks, Mode.Task::name, Mode.Task::inputs)) {
      Vertex vertex = new Vertex(task, vertices.size());
      for (String input : task.inputs()) {
        Vertex producer = verticesByName.get(input);
        if (producer != null) {
          addEdge(producer, vertex);
        }
      }
      vertex.headUs += vertex.costUs;
      vertices.add(vertex);
      verticesByName.put(task.name(), vertex);
    }
    vertices.reversed().forEach(TaskGraph::computeTail);
    sortSources();
  }

  long getCriticalPathUs() {
    return sources.stream().mapToLong(source -> source.tailUs).max().orElse(0);
  }

  private static void addEdge(Vertex producer, Vertex consumer) {
    producer.consumers.add(consumer);
    consumer.producers.add(producer);
    if (producer.headUs > consumer.headUs) {
      consumer.headUs = producer.headUs;
      consumer.criticalProducer = producer;
    }
  }

  private static void computeTail(Vertex vertex) {
    for (Vertex consumer : vertex.consumers) {
      if (consumer.tailUs > vertex.tailUs) {
        vertex.tailUs = consumer.tailUs;
        vertex.criticalConsumer = consumer;
        vertex.anchor = consumer.anchor.costUs > vertex.costUs ? consumer.anchor : vertex;
      }
    }
    vertex.tailUs += vertex.costUs;
    vertex.subtreeUs += vertex.costUs;
    if (vertex.criticalProducer != null) {
      vertex.criticalProducer.subtreeUs += vertex.subtreeUs;
    }
  }

  /** Traverses the forest of critical consumers depth first, from its roots to the sources. */
  private void sortSources() {
    Deque<Vertex> stack = new ArrayDeque<>();
    vertices.stream().filter(vertex -> vertex.consumers.isEmpty()).forEach(stack::addLast);
    while (!stack.isEmpty()) {
      Vertex vertex = stack.pop();
      if (vertex.producers.isEmpty()) {
        sources.add(vertex);
      }
      for (Vertex producer : vertex.producers.reversed()) {
        if (vertex.equals(producer.criticalConsumer)) {
          producer.criticalConsumer = null; // A task may list one input twice.
          stack.push(producer);
        }
      }
    }
  }
}
