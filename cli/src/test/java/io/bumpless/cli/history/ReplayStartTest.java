package io.bumpless.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.NetworkHistory.ComponentVersion;
import io.bumpless.protocol.api.NetworkHistory.GroupVersion;
import io.bumpless.protocol.api.StoredSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A component is created at tick 100, and starts again from an imported state at tick 500. */
class ReplayStartTest {
  private static final ComponentDefinition RELAY =
      new ComponentDefinition(
          "relay",
          "probe",
          null,
          "1",
          List.of("north"),
          List.of(),
          50,
          new TreeMap<>(),
          ComponentDefinition.FailedInputPolicy.FAIL,
          false);
  private static final NetworkHistory HISTORY =
      new NetworkHistory(
          new Timing(20, 100_000, 40_000),
          0,
          List.of(
              new ComponentVersion(1, RELAY, "first", true, 100, 500, Map.of()),
              new ComponentVersion(2, RELAY, "import", false, 500, Long.MAX_VALUE, Map.of())),
          List.of(createGroup(1, 100, 500), createGroup(2, 500, Long.MAX_VALUE)));
  private static final List<StoredSnapshot> SNAPSHOTS =
      List.of(new StoredSnapshot("worker", 1, 300, 8), new StoredSnapshot("worker", 2, 600, 8));

  @Test
  void startsFromTheNewestKnownStateBeforeTheRange() {
    assertThat(findStartTick(300, 499)).contains(99L);
    assertThat(findStartTick(301, 499)).contains(300L);
    assertThat(findStartTick(601, 900)).contains(600L);
  }

  @Test
  void startsARegionThatIsCreatedWithinTheRange() {
    assertThat(findStartTick(50, 200)).contains(49L);
  }

  @Test
  void neverTakesAnImportedStateForAnInitialOne() {
    assertThat(findStartTick(400, 500)).isEmpty();
    assertThat(findStartTick(550, 560)).isEmpty();
  }

  private static Optional<Long> findStartTick(long fromTick, long toTick) {
    return ReplayStart.findNewest(HISTORY, "north", SNAPSHOTS, fromTick, toTick)
        .map(ReplayStart::tick);
  }

  private static GroupVersion createGroup(int commandStreamId, long firstTick, long endTick) {
    return new GroupVersion(
        9,
        List.of("gateway"),
        List.of(new GatewayAssignment.SubstationPlan("north", 8, commandStreamId)),
        List.of(),
        firstTick,
        endTick,
        List.of());
  }
}
