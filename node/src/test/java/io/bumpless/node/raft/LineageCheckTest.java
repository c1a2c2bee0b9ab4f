package io.bumpless.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.LogLineage;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LineageCheckTest {
  private static final LogLineage MOST_RECENT = new LogLineage(20, 0, Set.of(10L, 20L));

  @Test
  void acceptsLaggingAndEmptyLogs() {
    assertThat(new LineageCheck(MOST_RECENT, true, 20, Map.of("a", 10L, "b", 0L)).hasConflict())
        .isFalse();
  }

  @Test
  void oneContradictingPeerBlocksRecoveryButIsNoMajority() {
    var check = new LineageCheck(MOST_RECENT, true, 20, Map.of("a", 15L, "b", 0L));

    assertThat(check.hasConflict()).isTrue();
    assertThat(check.isLocalLogForeign(3)).isFalse();
  }

  @Test
  void emptyManagerAdoptsNoLogThatAPeerContradicts() {
    var check = new LineageCheck(MOST_RECENT, false, 0, Map.of("a", 20L, "b", 15L));

    assertThat(check.hasConflict()).isTrue();
    assertThat(check.isLocalLogForeign(3)).isFalse();
  }

  @Test
  @ExpectedToFail("Bug 28: logs without an applied change contradict no other")
  void refusesALogWithChangesThatNoPeerHas() {
    assertThat(new LineageCheck(MOST_RECENT, true, 20, Map.of("a", 0L, "b", 0L)).hasConflict())
        .isTrue();
  }
}
