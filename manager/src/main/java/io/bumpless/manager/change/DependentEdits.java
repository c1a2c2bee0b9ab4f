package io.bumpless.manager.change;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.NetworkDiff;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jgrapht.Graph;
import org.jgrapht.Graphs;
import org.jgrapht.alg.connectivity.ConnectivityInspector;
import org.jgrapht.graph.AsSubgraph;
import org.jgrapht.graph.DefaultDirectedGraph;
import org.jgrapht.graph.DefaultEdge;
import org.jgrapht.traverse.BreadthFirstIterator;

/**
 * Finds the edits that must be reverted together. Two edits depend on each other if both affect one
 * component or command, so reverting a closed set of them mixes no versions on any path.
 */
final class DependentEdits {
  /** Marks the vertex of a substation's command. No name starts with a space. */
  private static final String COMMAND_PREFIX = " command ";

  private DependentEdits() {}

  /** Returns the sorted names of the entries of {@code edits} that depend on {@code component}. */
  static List<String> findNames(NetworkDiff edits, Network running, String component) {
    Graph<String, DefaultEdge> graph = new DefaultDirectedGraph<>(DefaultEdge.class);
    addEdges(graph, running);
    addEdges(graph, edits.createOldEntries());
    edits
        .substations()
        .forEach(
            edit -> Graphs.addEdgeWithVertices(graph, edit.name(), COMMAND_PREFIX + edit.name()));
    Set<String> editedNames = edits.collectNames();
    editedNames.forEach(graph::addVertex);
    Set<String> affected = new HashSet<>();
    new BreadthFirstIterator<>(graph, editedNames).forEachRemaining(affected::add);
    Set<String> connected =
        new ConnectivityInspector<>(new AsSubgraph<>(graph, affected)).connectedSetOf(component);
    return editedNames.stream().filter(connected::contains).sorted().toList();
  }

  private static void addEdges(Graph<String, DefaultEdge> graph, Network network) {
    for (ComponentSpec spec : network.components()) {
      Stream.concat(spec.definition().inputs().stream(), spec.definition().delayedInputs().stream())
          .forEach(input -> Graphs.addEdgeWithVertices(graph, input, spec.name()));
    }
    for (SubstationSpec substation : network.substations()) {
      Graphs.addEdgeWithVertices(
          graph, substation.commandFrom(), COMMAND_PREFIX + substation.name());
    }
  }
}
