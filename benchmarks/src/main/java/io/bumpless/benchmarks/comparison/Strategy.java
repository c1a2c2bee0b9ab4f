package io.bumpless.benchmarks.comparison;

import io.bumpless.model.Network;
import java.io.IOException;
import java.util.concurrent.Callable;

/**
 * Another way to change a running network, found by {@link java.util.ServiceLoader}. It runs the
 * same components on the same engine, in one process, with one replica and no delayed inputs.
 */
public interface Strategy {
  String getName();

  /** Starts the initial network of {@code load} and its inputs; commands go to {@code log}. */
  RunningNetwork startNetwork(Load load, CycleLog log) throws Exception;

  /** A network under load. */
  interface RunningNetwork extends AutoCloseable {
    /**
     * Does what is possible before the change to {@code target}, such as loading code, and returns
     * the rest, which is timed.
     */
    Callable<Activation> prepareChange(Network target) throws IOException;
  }

  /**
   * An applied change.
   *
   * @param tick the first tick of the new network
   * @param stoppedCount how many components the strategy stopped
   */
  record Activation(long tick, int stoppedCount) {}
}
