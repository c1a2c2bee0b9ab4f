package io.bumpless.benchmarks.comparison;

import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.NetworkGraph;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the components through which a cycle reaches others. */
public final class UpstreamSearch {
  private UpstreamSearch() {}

  /** Returns the components {@code names} and all that feed them at the same tick. */
  public static Set<String> findUpstreamComponents(NetworkGraph graph, Collection<String> names) {
    List<String> substations =
        graph.getNetwork().substations().stream().map(SubstationSpec::name).toList();
    Set<String> upstream =
        graph.findBetween(Stream.concat(names.stream(), substations.stream()).toList());
    substations.forEach(upstream::remove);
    return upstream;
  }
}
