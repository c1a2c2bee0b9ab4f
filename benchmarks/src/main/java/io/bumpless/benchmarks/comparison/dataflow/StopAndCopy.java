package io.bumpless.benchmarks.comparison.dataflow;

import static java.util.Objects.requireNonNull;

import io.bumpless.benchmarks.comparison.CycleLog;
import io.bumpless.benchmarks.comparison.Load;
import io.bumpless.benchmarks.comparison.Strategy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Stops only the changed components, all before the same tick. Each resumes as soon as its own
 * state has arrived.
 */
public final class StopAndCopy implements Strategy {
  @Override
  public String getName() {
    return "stop-and-copy";
  }

  @Override
  public RunningNetwork startNetwork(Load load, CycleLog log) {
    return new Dataflow(load, log, StopAndCopy::applyChange);
  }

  private static Strategy.Activation applyChange(
      Dataflow dataflow, Map<String, Replacement> replacements) {
    Dataflow.Stop stop = dataflow.stopComponents(replacements.keySet());
    List<CompletableFuture<Void>> resumptions = new ArrayList<>();
    stop.components()
        .forEach(
            (name, stopped) ->
                resumptions.add(
                    stopped
                        .thenApplyAsync(
                            requireNonNull(replacements.get(name))::replaceComponent,
                            Thread::startVirtualThread)
                        .thenAccept(successor -> dataflow.resumeComponent(name, successor))));
    resumptions.forEach(CompletableFuture::join);
    return new Strategy.Activation(stop.tick(), replacements.size());
  }
}
