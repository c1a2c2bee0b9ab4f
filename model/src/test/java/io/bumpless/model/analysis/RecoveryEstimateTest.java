package io.bumpless.model.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.analysis.RecoveryModel.WorkerLoad;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RecoveryEstimateTest {
  private static final Timing TIMING = new Timing(20, 100_000, 40_000);
  private static final long GIB = 1 << 30;

  @Test
  void intervalShrinksOnlyWhereTheRecoveryTimeNeedsIt() {
    WorkerLoad busy = new WorkerLoad(30_000, 2 * GIB);

    assertThat(RecoveryModel.countHalvings(new WorkerLoad(30_000, 0), TIMING)).isZero();
    assertThat(RecoveryModel.countHalvings(new WorkerLoad(5_000, 2 * GIB), TIMING)).isZero();
    assertThat(RecoveryModel.countHalvings(busy, TIMING)).isPositive();
    assertThat(RecoveryModel.countHalvings(busy, new Timing(20, 100_000, 40_000, 60))).isZero();
  }

  @Test
  void intervalStaysWhereOnlyTheLoadTakesTooLong() {
    assertThat(RecoveryModel.countHalvings(new WorkerLoad(500, 100 * GIB), TIMING)).isZero();
  }

  @Test
  void largeStateAtSixtyPercentMeetsTheDefault() {
    RecoveryEstimate estimate = computeEstimate(2 * GIB, "a", "b", "c");

    assertThat(estimate.durationUs()).isBetween(10_000_000L, 20_000_000L);
    assertThat(estimate.findWarning(TIMING)).isEmpty();
  }

  @Test
  void warningNamesTheWorkerWhoseStatesLoadTooSlowly() {
    assertThat(computeEstimate(16 * GIB, "a", "b").findWarning(TIMING).orElseThrow())
        .contains("recovery_time_s=20 cannot be met", "a needs", "16384 MiB", "more workers");
  }

  @Test
  void warningNamesALargeStateWithOneReplica() {
    assertThat(computeEstimate(2 * GIB, "a").findWarning(TIMING).orElseThrow())
        .contains("give estimator a second replica");
  }

  private static RecoveryEstimate computeEstimate(long stateBytes, String... hosts) {
    ComponentDefinition definition =
        new ComponentDefinition(
            "estimator",
            "probe",
            null,
            "1",
            List.of("s"),
            List.of(),
            30_000,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    ComponentSpec spec = new ComponentSpec(definition, hosts.length, List.of());
    Mode mode =
        new Mode(TIMING, List.of(), List.of(new Mode.Task(spec, List.of(hosts), stateBytes, "")));
    return RecoveryEstimate.compute(mode, new TreeMap<>(mode.computeLoadsUs()));
  }
}
