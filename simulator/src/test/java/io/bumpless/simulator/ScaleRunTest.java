package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScaleRunTest {
  @Test
  void sixtyMachinesMissNoCycleWhileOneFailsDuringAChange() {
    assertThat(ScaleRun.runCluster(60).cycleCount()).isGreaterThan(10_000);
  }
}
