package io.bumpless.model.plan;

import java.util.HashMap;
import java.util.Map;

/**
 * A union-find structure with one hash lookup per argument. JGraphT's takes several for each step
 * of a path. An element that was never united is a set of its own.
 */
public final class DisjointSets<T> {
  private static final class Node<T> {
    final T element;
    Node<T> parent = this;
    int rank;

    Node(T element) {
      this.element = element;
    }
  }

  private final Map<T, Node<T>> nodes = new HashMap<>();

  /** Returns the element that represents the set of {@code element}. */
  public T findRepresentative(T element) {
    return findRoot(element).element;
  }

  public void uniteSets(T first, T second) {
    Node<T> firstRoot = findRoot(first);
    Node<T> secondRoot = findRoot(second);
    if (firstRoot.rank < secondRoot.rank) {
      firstRoot.parent = secondRoot;
    } else if (firstRoot != secondRoot) {
      secondRoot.parent = firstRoot;
      firstRoot.rank = Math.max(firstRoot.rank, secondRoot.rank + 1);
    }
  }

  private Node<T> findRoot(T element) {
    Node<T> node = nodes.computeIfAbsent(element, Node::new);
    while (node.parent != node) {
      node = node.parent;
    }
    return node;
  }
}
