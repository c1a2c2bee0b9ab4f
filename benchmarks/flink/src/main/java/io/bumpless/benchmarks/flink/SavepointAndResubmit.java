package io.bumpless.benchmarks.flink;

import io.bumpless.benchmarks.comparison.CycleLog;
import io.bumpless.benchmarks.comparison.Load;
import io.bumpless.benchmarks.comparison.Strategy;

/**
 * Apache Flink's upgrade procedure: stop the job with a savepoint, and submit the new one on it.
 */
public final class SavepointAndResubmit implements Strategy {
  @Override
  public String getName() {
    return "flink";
  }

  @Override
  public RunningNetwork startNetwork(Load load, CycleLog log) throws Exception {
    return new FlinkSession(load, log);
  }
}
