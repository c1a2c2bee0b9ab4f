package io.bumpless.worker.transfer;

import static io.bumpless.worker.transfer.TransferFixture.DESTINATION;
import static io.bumpless.worker.transfer.TransferFixture.ROUTE;
import static io.bumpless.worker.transfer.TransferFixture.SOURCES;
import static io.bumpless.worker.transfer.TransferFixture.STREAM_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PositionQueryTest {

  /** A next tick of 0 stands for a peer without a state, and -1 for a dead one. */
  @ParameterizedTest
  @CsvSource({"11, 21, 31, 20", "11, 0, 31, 10", "11, -1, 31, 10", "0, 0, 31, 0", "11, -1, -1, 0"})
  void findsTheHighestTickThatAQuorumHasStepped(
      long firstNextTick, long secondNextTick, long thirdNextTick, long expectedTick) {
    TransferFixture fixture = new TransferFixture(1);
    long[] nextTicks = {firstNextTick, secondNextTick, thirdNextTick};
    for (int index = 0; index < nextTicks.length; index++) {
      fixture.getRole(SOURCES.get(index)).nextTick = nextTicks[index];
      if (nextTicks[index] < 0) {
        fixture.crashNodes(SOURCES.get(index));
      }
    }
    List<PositionQuery> results = new ArrayList<>();
    SnapshotClient client = fixture.getRole(DESTINATION).client;

    fixture
        .simulation
        .getNode(DESTINATION)
        .execute(() -> client.queryPositions(ROUTE, STREAM_IDS, results::add));
    fixture.simulation.runFor(Duration.ofSeconds(2));

    assertThat(results).map(PositionQuery::getQuorumTick).containsExactly(expectedTick);
  }
}
