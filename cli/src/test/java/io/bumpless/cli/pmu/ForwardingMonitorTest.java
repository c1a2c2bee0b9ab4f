package io.bumpless.cli.pmu;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleStatus;
import io.bumpless.model.Timing;
import io.bumpless.pmu.frame.StreamDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForwardingMonitorTest {
  private static final Timing TIMING = new Timing(20, 100_000, 40_000);
  private static final StreamDecoder.Counts COUNTS = new StreamDecoder.Counts(1, 0, 0);

  @ParameterizedTest
  @CsvSource({
    "0, 70, --delay-ticks=2",
    "1, 70, 20.0 ms after their tick",
    "2, 70, frames arrive in time",
    "0, -37000, 37.0 s ahead of",
    "0, 3600000, 3600.0 s behind"
  })
  void namesCauseOfRefusedCycles(int delayTicks, long latencyMs, String expectedCause) {
    ForwardingMonitor monitor = new ForwardingMonitor(TIMING, delayTicks);
    monitor.recordInput(
        1000L + delayTicks,
        TIMING.getStartUs(1000),
        TIMING.getStartUs(1000) + 1000 * latencyMs,
        List.of());
    monitor.handleStatus("north", 1000L + delayTicks, CycleStatus.REFUSED);

    assertThat(monitor.takeReport(COUNTS).formatText()).contains(expectedCause);
    assertThat(monitor.takeReport(COUNTS).formatText())
        .contains("No data frame")
        .doesNotContain(expectedCause);
  }

  @Test
  void skipsAndReportsFramesFromAFastClock() {
    ForwardingMonitor monitor = new ForwardingMonitor(TIMING, 0);

    assertThat(
            monitor.recordInput(1360, TIMING.getStartUs(1360), TIMING.getStartUs(1000), List.of()))
        .isFalse();
    assertThat(
            monitor.recordInput(1001, TIMING.getStartUs(1001), TIMING.getStartUs(1000), List.of()))
        .isTrue();
    assertThat(monitor.takeReport(COUNTS).formatText())
        .contains("1 frames were skipped", "18.0 s ahead");
  }

  @ParameterizedTest
  @CsvSource({"1000, 70, false", "1000, 400, false", "300, 0, true"})
  void skipsAFrameOfAClockThatIsOneSecondFast(long leadMs, long latencyMs, boolean isSent) {
    long frameUnixUs = TIMING.getStartUs(1000);
    long arrivalUnixUs = frameUnixUs + 1000 * (latencyMs - leadMs);

    assertThat(
            new ForwardingMonitor(TIMING, 0)
                .recordInput(1000, frameUnixUs, arrivalUnixUs, List.of()))
        .isEqualTo(isSent);
  }
}
