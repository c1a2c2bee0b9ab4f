package io.bumpless.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.LogLineage;
import io.bumpless.protocol.LogMarkers;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LineageCheckTest {
  private static final LogLineage MOST_RECENT =
      new LogLineage(createMarkers(20), 0, 0, Set.of(10L, 20L));

  @Test
  void acceptsLaggingAndEmptyLogs() {
    assertThat(
            createCheck(true, createMarkers(20), createMarkers(10), createMarkers(0)).hasConflict())
        .isFalse();
  }

  @Test
  void oneContradictingPeerBlocksRecoveryButIsNoMajority() {
    var check = createCheck(true, createMarkers(20), createMarkers(15), createMarkers(0));

    assertThat(check.hasConflict()).isTrue();
    assertThat(check.isLocalLogForeign()).isFalse();
  }

  @Test
  void emptyManagerAdoptsNoLogThatAPeerContradicts() {
    var check = createCheck(false, createMarkers(0), createMarkers(20), createMarkers(15));

    assertThat(check.hasConflict()).isTrue();
    assertThat(check.isLocalLogForeign()).isFalse();
  }

  @Test
  void refusesALogWithChangesThatAMajorityOfLogsLacks() {
    LineageCheck check = createCheckWithBlankLogs(2);

    assertThat(check.hasConflict()).isTrue();
    assertThat(check.isLocalLogForeign()).isFalse();
  }

  @Test
  void acceptsTheOnlyLogWithChangesBesideAnEmptyDisk() {
    assertThat(createCheckWithBlankLogs(1).hasConflict()).isFalse();
  }

  @Test
  void refusesALogWithoutWhatAMajorityLoggedBeforeItsFirstNetwork() {
    LogMarkers own = createMarkers(0, 5L, 7L);
    LogMarkers lagging = createMarkers(0, 5L, 5L);

    assertThat(createCheck(true, createMarkers(20), own, lagging).isLocalLogForeign()).isTrue();
    LineageCheck ownCheck = createCheck(false, own, createMarkers(20), lagging);
    assertThat(ownCheck.hasConflict()).isTrue();
    assertThat(ownCheck.isLocalLogForeign()).isFalse();
  }

  @Test
  void acceptsAnUncommittedEntryBeforeTheFirstNetwork() {
    LineageCheck check =
        createCheck(
            true, createMarkers(20), createMarkers(0, 10L, 15L), createMarkers(0, 10L, 10L));

    assertThat(check.hasConflict()).isFalse();
  }

  private static LineageCheck createCheck(
      boolean isLocalLog, LogMarkers local, LogMarkers first, LogMarkers second) {
    return new LineageCheck(MOST_RECENT, isLocalLog, local, Map.of("a", first, "b", second), 0, 3);
  }

  private static LineageCheck createCheckWithBlankLogs(int blankLogCount) {
    return new LineageCheck(
        MOST_RECENT,
        true,
        MOST_RECENT.identity(),
        Map.of("a", LogMarkers.EMPTY, "b", LogMarkers.EMPTY),
        blankLogCount,
        3);
  }

  private static LogMarkers createMarkers(long lastMarker, Long... earlyMarkers) {
    return new LogMarkers(lastMarker, List.of(earlyMarkers));
  }
}
