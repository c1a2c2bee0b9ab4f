package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/** Twenty workers get their assignments, in simulated time. */
class AssignmentStaggerTest {
  private static final int LARGE_REGION_COUNT = 400;

  @Test
  void staggersLargeAssignmentsOnOneMachine() {
    assertThat(measureSpreadUs(LARGE_REGION_COUNT, true)).isBetween(50_000L, 300_000L);
  }

  @Test
  void sendsLargeAssignmentsToOtherMachinesAtOnce() {
    assertThat(measureSpreadUs(LARGE_REGION_COUNT, false)).isLessThan(10_000);
  }

  @Test
  void sendsSmallAssignmentsAtOnce() {
    assertThat(measureSpreadUs(10, true)).isLessThan(10_000);
  }

  /** Returns the time from the first to the last worker's receipt of the final assignment. */
  private static long measureSpreadUs(int regionCount, boolean isOneMachine) {
    ManagerFixture cluster = new ManagerFixture(20);
    cluster.simulation.setOneMachine(isOneMachine);
    for (int region = 2; region < regionCount; region++) {
      cluster.network.addRegion(region);
    }
    cluster
        .network
        .components
        .values()
        .forEach(component -> component.params.put("padding", "x".repeat(2000)));
    cluster.holdChange("initial");
    LongSummaryStatistics timesUs =
        cluster.workers.stream().mapToLong(worker -> worker.assignedUnixUs).summaryStatistics();
    return timesUs.getMax() - timesUs.getMin();
  }
}
