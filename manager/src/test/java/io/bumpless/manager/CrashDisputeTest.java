package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.WorkerAssignment.ForcedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A step that exhausts its workers is failed only if no quorum can have passed it. */
class CrashDisputeTest {
  private final ManagerFixture cluster = new ManagerFixture(3);
  private long crashTick;

  @BeforeEach
  void startComponent() {
    cluster.network.getComponent("filter-0").replicas = 3;
    cluster.network.getComponent("filter-0").nodes = List.of();
    cluster.applyChange("initial");
    crashTick = cluster.getTick() + 5;
    cluster.runSeconds(2);
  }

  @Test
  void failsTheStepAtWhichAQuorumHasStopped() {
    reportCrash(0, crashTick, true, crashTick);
    assertThat(listFailures()).isEmpty();
    reportCrash(1, crashTick, true, crashTick);
    assertThat(listFailures())
        .containsExactly(new ForcedFailure(crashTick, 1, ForcedFailure.Cause.CRASH));
    assertThat(cluster.getComponent("filter-0").trust().dispute()).isNull();
  }

  @Test
  void failsTheSecondCrashOfThreeReplicas() {
    reportCrash(0, crashTick, true, crashTick);
    reportCrash(1, crashTick + 7, true, crashTick);
    assertThat(listFailures()).extracting(ForcedFailure::firstTick).containsExactly(crashTick + 7);
  }

  @Test
  void repeatsAStepThatARestartedWorkerMayHavePassed() {
    reportCrash(0, crashTick, true, crashTick);
    reportCrash(1, crashTick, true, crashTick + 1);
    assertThat(listFailures()).isEmpty();
  }

  @Test
  void repeatsAStepThatHasCrashedOnlyOnce() {
    reportCrash(0, crashTick, true, crashTick);
    reportCrash(1, crashTick, false, crashTick);
    assertThat(listFailures()).isEmpty();
  }

  private List<ForcedFailure> listFailures() {
    return cluster.getComponent("filter-0").trust().failures();
  }

  private void reportCrash(
      int workerIndex, long tick, boolean isRepeated, long firstUncomputedTick) {
    cluster.workers.get(workerIndex).crashes =
        List.of(
            new ReplicaReport.Crash(
                cluster.getComponent("filter-0").streamId(),
                tick,
                isRepeated,
                firstUncomputedTick));
    cluster.runSeconds(2);
  }
}
