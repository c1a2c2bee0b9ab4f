package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class LeaderLeaseTest {
  @Test
  void answersOnlyWhileAMajorityConfirmsTheLeader() {
    ManagerFixture cluster = ManagerFixture.createRunning();

    cluster.log.hasLeaderLease = false;
    assertThatThrownBy(() -> cluster.awaitResult(cluster.service.getStatus()))
        .hasMessageContaining("no majority of managers confirms");

    cluster.log.hasLeaderLease = true;
    assertThat(cluster.awaitResult(cluster.service.getStatus()).leader()).isNotEmpty();
  }
}
