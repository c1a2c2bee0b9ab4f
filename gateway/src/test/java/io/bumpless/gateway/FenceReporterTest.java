package io.bumpless.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import io.bumpless.protocol.StreamReport.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class FenceReporterTest {
  @Test
  void loggedResultsCountOnlyForTheCommandStreamOfTheirRevision() {
    List<GroupRevision> revisions =
        List.of(
            createRevision(1, 100), createRevision(2, 200), createRevision(3, Epoch.NOT_ACTIVATED));

    assertThat(FenceReporter.listLoggedEnds(revisions, 250))
        .containsExactlyInAnyOrder(new Position(1, 200), new Position(2, 250));
    assertThat(FenceReporter.listLoggedEnds(revisions, 100)).isEmpty();
  }

  /** The command stream has the number of the epoch. */
  private static GroupRevision createRevision(int epoch, long activationTick) {
    return new GroupRevision(
        new Epoch(epoch, activationTick),
        new Timing(20, 100_000, 40_000),
        List.of(new SubstationPlan("south", 0, epoch)),
        List.of());
  }
}
