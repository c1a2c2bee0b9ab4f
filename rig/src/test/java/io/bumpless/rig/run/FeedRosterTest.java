package io.bumpless.rig.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class FeedRosterTest {
  private final FeedRoster roster = new FeedRoster(_ -> true);

  @Test
  void stopsRemovedSubstationAtSubmissionAndResumesItAfterRefusal() {
    roster.startChange("initial", Set.of("a", "b"));
    roster.finishChange("initial", 1L);

    roster.startChange("replace", Set.of("a", "c"));
    assertThat(roster.getSubstations()).containsExactly("a");

    roster.finishChange("replace", null);
    assertThat(roster.getSubstations()).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void followsHighestEpochWhenResultsArriveOutOfOrder() {
    roster.startChange("first", Set.of("a"));
    roster.startChange("second", Set.of("b"));
    roster.finishChange("second", 2L);
    roster.finishChange("first", 1L);

    assertThat(roster.getSubstations()).containsExactly("b");
  }
}
