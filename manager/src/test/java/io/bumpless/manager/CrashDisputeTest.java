package io.bumpless.manager;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.StreamReport;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Steps that exhaust their workers are a dispute from the crash that ends the quorum. */
class CrashDisputeTest {
  private final ManagerFixture cluster = new ManagerFixture(3);

  @Test
  void disputesTheSecondCrashOfThreeReplicas() {
    cluster.network.getComponent("filter-0").replicas = 3;
    cluster.network.getComponent("filter-0").nodes = List.of();
    cluster.applyChange("initial");
    long firstTick = cluster.getTick() + 5;
    cluster.runSeconds(2);

    reportCrash(0, firstTick);
    cluster.runSeconds(2);
    assertThat(cluster.getComponent("filter-0").trust().dispute()).isNull();

    reportCrash(1, firstTick + 7);
    cluster.runSeconds(2);
    assertThat(requireNonNull(cluster.getComponent("filter-0").trust().dispute()).tick())
        .isEqualTo(firstTick + 7);
  }

  private void reportCrash(int workerIndex, long tick) {
    cluster.workers.get(workerIndex).crashes =
        List.of(new StreamReport.Position(cluster.getComponent("filter-0").streamId(), tick));
  }
}
