package io.bumpless.benchmarks.comparison.dataflow;

import io.bumpless.benchmarks.comparison.CycleLog;
import io.bumpless.benchmarks.comparison.Load;
import io.bumpless.benchmarks.comparison.RunningComponent;
import io.bumpless.benchmarks.comparison.Strategy;
import io.bumpless.benchmarks.comparison.UpstreamSearch;
import java.util.HashMap;
import java.util.Map;

/**
 * Stops the changed components and everything that can send them a cycle, waits for the cycles in
 * flight to leave them, replaces them, and only then resumes any.
 */
public final class Quiescence implements Strategy {
  @Override
  public String getName() {
    return "quiescence";
  }

  @Override
  public RunningNetwork startNetwork(Load load, CycleLog log) {
    return new Dataflow(load, log, Quiescence::applyChange);
  }

  private static Strategy.Activation applyChange(
      Dataflow dataflow, Map<String, Replacement> replacements) {
    Dataflow.Stop stop =
        dataflow.stopComponents(
            UpstreamSearch.findUpstreamComponents(dataflow.getGraph(), replacements.keySet()));
    Map<String, RunningComponent> components = new HashMap<>();
    stop.components().forEach((name, stopped) -> components.put(name, stopped.join()));
    replacements.forEach(
        (name, replacement) ->
            components.computeIfPresent(
                name, (_, stopped) -> replacement.replaceComponent(stopped)));
    components.forEach(dataflow::resumeComponent);
    return new Strategy.Activation(stop.tick(), components.size());
  }
}
