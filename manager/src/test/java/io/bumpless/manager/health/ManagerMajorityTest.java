package io.bumpless.manager.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ManagerMajorityTest {
  private static final List<String> MANAGERS = List.of("a", "b", "c");

  @Test
  void leaderMayStopOnlyIfItsFollowersReachEachOther() {
    assertThat(new ManagerMajority(MANAGERS, MANAGERS, Map.of()).findStopRefusal("a")).isEmpty();

    var majority =
        new ManagerMajority(MANAGERS, MANAGERS, Map.of("b", List.of("c"), "c", List.of("b")));

    assertThat(majority.findStopRefusal("a"))
        .hasValue("the managers would lose their majority: b, c cannot reach each other");
    assertThat(majority.findStopRefusal("b")).isEmpty();
  }

  @Test
  void leaderMayNotStopIfOneFollowerCannotRequestTheVoteOfTheOther() {
    var majority = new ManagerMajority(MANAGERS, MANAGERS, Map.of("b", List.of("c")));

    assertThat(majority.findStopRefusal("a")).isPresent();
    assertThat(majority.findStopRefusal("b")).isEmpty();
  }

  @Test
  void onlyAnInactiveManagerMayStopWhileItIsInactive() {
    var majority = new ManagerMajority(MANAGERS, List.of("a", "b"), Map.of());

    assertThat(majority.findStopRefusal("b")).hasValue("the managers would lose their majority");
    assertThat(majority.findStopRefusal("c")).isEmpty();
  }
}
