package io.bumpless.model.plan;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * The connected parts of networks, by inputs, commands and input groups. Delayed inputs do not
 * connect, so regions switch, fail and checkpoint independently.
 */
public final class Regions {
  /** An element of a disjoint-set forest. */
  private static final class Node {
    final String name;
    Node parent = this;
    int size = 1;

    Node(String name) {
      this.name = name;
    }

    @SuppressWarnings("ReferenceEquality")
    Node findRoot() {
      Node node = this;
      while (node.parent != node) {
        node.parent = node.parent.parent;
        node = node.parent;
      }
      return node;
    }
  }

  private final Map<String, Node> nodesByName = new HashMap<>();

  /**
   * Adds the edges of {@code network}, whose substations are in the groups that {@code groupNames}
   * gives.
   */
  public void addNetwork(Network network, Function<SubstationSpec, String> groupNames) {
    Map<String, String> firstMembers = new HashMap<>();
    for (SubstationSpec substation : network.substations()) {
      connect(substation.name(), substation.commandFrom());
      connect(
          substation.name(),
          firstMembers.computeIfAbsent(groupNames.apply(substation), _ -> substation.name()));
    }
    for (ComponentSpec component : network.components()) {
      for (String input : component.definition().inputs()) {
        connect(input, component.name());
      }
    }
  }

  /**
   * Returns a key that is equal for exactly the components and substations of one region. A name
   * without edges is its own key.
   */
  public String getKey(String name) {
    Node node = nodesByName.get(name);
    return node == null ? name : node.findRoot().name;
  }

  /** Puts two names into one region. */
  public void connect(String first, String second) {
    Node firstRoot = nodesByName.computeIfAbsent(first, Node::new).findRoot();
    Node secondRoot = nodesByName.computeIfAbsent(second, Node::new).findRoot();
    if (!firstRoot.equals(secondRoot)) {
      Node larger = firstRoot.size >= secondRoot.size ? firstRoot : secondRoot;
      larger.size = firstRoot.size + secondRoot.size;
      firstRoot.parent = larger;
      secondRoot.parent = larger;
    }
  }
}
