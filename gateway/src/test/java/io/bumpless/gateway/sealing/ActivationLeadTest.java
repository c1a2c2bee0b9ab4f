package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActivationLeadTest {
  @ParameterizedTest
  @CsvSource({
    "20, 40, 0, 1, 0, 2",
    "120, 5, 0, 1, 0, 4",
    "20, 40, 0, 20, 0, 4",
    "20, 40, 0, 200, 0, 6",
    "20, 40, 10, 20, 0, 5",
    "120, 5, 0, 20, 0, 7",
    "60, 15, 10, 20, 0, 11",
    "20, 40, 0, 20, 1, 8",
    "20, 40, 0, 20, 64, 80"
  })
  void followsTheRateTheLinksAndTheFailedAttempts(
      int rateHz, long inputWaitMs, long delayMs, int groupCount, int noGoCount, long expected) {
    Timing timing = new Timing(rateHz, 100_000, 1000 * inputWaitMs);

    assertThat(ActivationLead.countTicks(timing, 1000 * delayMs, groupCount, noGoCount))
        .isEqualTo(expected);
  }
}
