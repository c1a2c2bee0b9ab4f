package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SimulationRunTest {

  static LongStream listSeeds() {
    // In seed 1377, a worker on an old disk loads a snapshot from beyond its known revisions.
    return LongStream.concat(LongStream.range(0, 6), LongStream.of(1377));
  }

  @ParameterizedTest(name = "scripts/simulate {0}")
  @MethodSource("listSeeds")
  void keepsEveryPromise(long seed) {
    assertThat(SimulationRun.runSeed(seed).counters().get("change APPLIED")).isGreaterThan(1);
  }

  @Test
  void seedReplaysExactly() {
    assertThat(SimulationRun.runSeed(4)).isEqualTo(SimulationRun.runSeed(4));
  }
}
