package io.bumpless.benchmarks.flink;

import io.bumpless.benchmarks.comparison.UpstreamSearch;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.NetworkGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The substations of one input group, and their components in topological order. */
record Region(List<SubstationSpec> substations, List<String> components) {
  /** Splits {@code network}, in which no component may read from two groups at the same tick. */
  static List<Region> splitNetwork(Network network) {
    NetworkGraph graph = new NetworkGraph(network);
    Map<String, List<SubstationSpec>> groups =
        network.substations().stream()
            .collect(
                Collectors.groupingBy(
                    spec -> String.valueOf(spec.group()), TreeMap::new, Collectors.toList()));
    List<Region> regions = new ArrayList<>();
    for (List<SubstationSpec> substations : groups.values()) {
      Set<String> members =
          UpstreamSearch.findUpstreamComponents(
              graph, substations.stream().map(SubstationSpec::commandFrom).toList());
      regions.add(
          new Region(
              substations,
              graph.getTopologicalOrder().stream()
                  .map(ComponentSpec::name)
                  .filter(members::contains)
                  .toList()));
    }
    return regions;
  }
}
