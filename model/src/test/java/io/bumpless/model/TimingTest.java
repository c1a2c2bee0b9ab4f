package io.bumpless.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimingTest {
  @Test
  void startOfTickIsItsFirstMicrosecondWhenThePeriodIsFractional() {
    Timing timing = new Timing(60, 50_000, 10_000);
    long tick = 107_961_000_001L;

    assertThat(timing.getTickAt(timing.getStartUs(tick))).isEqualTo(tick);
    assertThat(timing.getTickAt(timing.getStartUs(tick) - 1)).isEqualTo(tick - 1);
  }
}
