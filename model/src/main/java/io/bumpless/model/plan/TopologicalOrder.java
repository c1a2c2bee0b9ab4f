package io.bumpless.model.plan;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Orders components so that each follows its same-tick inputs. */
public final class TopologicalOrder {
  private static final class Vertex<T> {
    final T element;
    final List<Vertex<T>> consumers = new ArrayList<>(1);
    int pendingInputCount;

    Vertex(T element) {
      this.element = element;
    }
  }

  private TopologicalOrder() {}

  /**
   * Returns {@code elements} breadth first, whatever their order. An input that names no element is
   * ignored.
   *
   * @throws IllegalArgumentException if the inputs form a loop
   */
  public static <T> List<T> sort(
      Collection<T> elements, Function<T, String> names, Function<T, List<String>> inputs) {
    List<Vertex<T>> vertices = new ArrayList<>(elements.size());
    Map<String, Vertex<T>> verticesByName = HashMap.newHashMap(elements.size());
    for (T element : elements.stream().sorted(Comparator.comparing(names)).toList()) {
      vertices.add(new Vertex<>(element));
      verticesByName.put(names.apply(element), vertices.getLast());
    }
    List<Vertex<T>> sorted = new ArrayList<>(vertices.size());
    for (Vertex<T> vertex : vertices) {
      for (String input : inputs.apply(vertex.element)) {
        Vertex<T> producer = verticesByName.get(input);
        if (producer != null) {
          producer.consumers.add(vertex);
          vertex.pendingInputCount++;
        }
      }
      if (vertex.pendingInputCount == 0) {
        sorted.add(vertex);
      }
    }
    for (int index = 0; index < sorted.size(); index++) {
      for (Vertex<T> consumer : sorted.get(index).consumers) {
        if (--consumer.pendingInputCount == 0) {
          sorted.add(consumer);
        }
      }
    }
    if (sorted.size() < vertices.size()) {
      throw new IllegalArgumentException(
          "%d of %d steps are in or downstream of a loop of same-tick inputs"
              .formatted(vertices.size() - sorted.size(), vertices.size()));
    }
    return sorted.stream().map(vertex -> vertex.element).toList();
  }
}
