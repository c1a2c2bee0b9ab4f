package io.bumpless.model.placement;

import io.bumpless.model.SubstationSpec;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.plan.TopologicalOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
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

    /** The part of its subtree that lies before any task that joins several longest paths. */
    long branchUs;

    /** Its cost, and that of the chain that follows it. */
    long chainUs;

    /** The longest step on its longest path to the end of the cycle, such as its estimator. */
    Vertex anchor = this;

    /**
     * The group whose input it reads, or else to whose command it leads. Empty if there is none.
     */
    String group = "";

    /** Whether it lies between a source and the anchor of that. */
    private boolean isUpstream;

    private int joinedPathCount;
    private @Nullable Vertex criticalProducer;
    private @Nullable Vertex criticalConsumer;

    private Vertex(Mode.Task task, int index) {
      this.task = task;
      this.index = index;
      costUs = CostModel.getStepUs(task.wcetUs());
    }

    /** Returns true if it is the only consumer of its only producer. */
    boolean continuesChain() {
      return producers.size() == 1 && producers.getFirst().consumers.size() == 1;
    }
  }

  /** In topological order. */
  final List<Vertex> vertices = new ArrayList<>();

  /** Sources whose longest paths join early are adjacent. */
  final List<Vertex> sources = new ArrayList<>();

  /** The time that nine in ten steps keep to, or a slice if that is longer. */
  final long usualStepUs;

  TaskGraph(List<Mode.Task> tasks, List<SubstationSpec> substations) {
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
    vertices.reversed().forEach(TaskGraph::computeSubtree);
    assignGroups(substations);
    sortSources();
    long[] costsUs = vertices.stream().mapToLong(vertex -> vertex.costUs).sorted().toArray();
    usualStepUs = Math.max(CostModel.SLICE_US, costsUs[(costsUs.length - 1) * 9 / 10]);
  }

  long countGroups() {
    return vertices.stream()
        .map(vertex -> vertex.group)
        .filter(group -> !group.isEmpty())
        .distinct()
        .count();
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
    if (vertex.criticalConsumer != null) {
      vertex.criticalConsumer.joinedPathCount++;
    }
  }

  private static void computeSubtree(Vertex vertex) {
    vertex.subtreeUs += vertex.costUs;
    vertex.branchUs += vertex.costUs;
    vertex.chainUs += vertex.costUs;
    Vertex producer = vertex.criticalProducer;
    if (producer != null) {
      producer.subtreeUs += vertex.subtreeUs;
      producer.branchUs += vertex.joinedPathCount > 1 ? 0 : vertex.branchUs;
      producer.chainUs += vertex.continuesChain() ? vertex.chainUs : 0;
    }
  }

  private void assignGroups(List<SubstationSpec> substations) {
    Map<String, String> groupsByName = new HashMap<>();
    for (SubstationSpec substation : substations) {
      String group = Objects.requireNonNullElse(substation.group(), "");
      groupsByName.put(substation.name(), group);
      groupsByName.merge(substation.commandFrom(), group, BinaryOperator.minBy(String::compareTo));
    }
    for (Vertex vertex : vertices.reversed()) {
      vertex.group =
          groupsByName.getOrDefault(
              vertex.producers.isEmpty() ? vertex.task.inputs().getFirst() : vertex.task.name(),
              vertex.criticalConsumer == null ? "" : vertex.criticalConsumer.group);
    }
    // The tasks between the sources and their anchor stay with the sources.
    for (Vertex vertex : vertices) {
      Vertex producer = vertex.criticalProducer;
      if (producer != null
          && producer.anchor.equals(vertex.anchor)
          && (producer.producers.isEmpty() || producer.isUpstream)) {
        vertex.group = producer.group;
        vertex.isUpstream = true;
      }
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
