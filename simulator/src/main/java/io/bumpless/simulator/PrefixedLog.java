package io.bumpless.simulator;

import io.bumpless.model.Timing;
import io.bumpless.runtime.simulation.Simulation;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Starts each log line of a replayed seed with the virtual time, the tick and the node. */
final class PrefixedLog extends PrintStream {
  private final Simulation simulation;
  private final Timing timing;

  PrefixedLog(Simulation simulation, Timing timing) {
    super(System.err, true, StandardCharsets.UTF_8);
    this.simulation = simulation;
    this.timing = timing;
  }

  @Override
  public void println(@Nullable String line) {
    printf(
        "%d ms, tick %d, %s: %s%n",
        simulation.getNowNs() / 1_000_000,
        timing.getTickAt(simulation.getUnixUs()),
        simulation.getActiveNodeName().isEmpty() ? "simulator" : simulation.getActiveNodeName(),
        line);
  }
}
