package io.bumpless.manager.state;

import org.agrona.collections.Int2IntHashMap;

/**
 * Union-find over stream and group identifiers, without boxing. Each identifier is in a set of its
 * own at first. The root of a set is its lowest identifier.
 */
public final class DisjointSets {
  private static final int NO_PARENT = Integer.MIN_VALUE;

  private final Int2IntHashMap parentsById = new Int2IntHashMap(NO_PARENT);

  public int findRoot(int id) {
    int root = id;
    for (int parent = parentsById.get(root); parent != NO_PARENT; parent = parentsById.get(root)) {
      root = parent;
    }
    for (int member = id; member != root; ) {
      member = parentsById.put(member, root);
    }
    return root;
  }

  public void uniteSets(int firstId, int secondId) {
    int firstRoot = findRoot(firstId);
    int secondRoot = findRoot(secondId);
    if (firstRoot != secondRoot) {
      parentsById.put(Math.max(firstRoot, secondRoot), Math.min(firstRoot, secondRoot));
    }
  }
}
