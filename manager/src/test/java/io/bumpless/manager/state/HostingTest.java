package io.bumpless.manager.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HostingTest {
  @Test
  void twoHostsOfThreeDeclaredReplicasMustAgree() {
    Hosting hosting = Hosting.NONE.addTargets(List.of("a", "b"), 3);

    assertThat(hosting.hasQuorum("a"::equals)).isFalse();
    assertThat(hosting.hasQuorum(_ -> true)).isTrue();
    assertThat(hosting.addTargets(List.of("a", "b", "c")).hasQuorum("a"::equals)).isFalse();
    assertThat(hosting.addTargets(hosting.targets(), 2).hasQuorum("a"::equals)).isTrue();
  }

  @Test
  void singleHostOfThreeDeclaredReplicasIsRecordedAsLoweredQuorum() {
    Hosting hosting = Hosting.NONE.addTargets(List.of("a"), 3);

    assertThat(hosting.voters()).containsExactly("a");
    assertThat(hosting.hasQuorum("a"::equals)).isTrue();
    assertThat(hosting.withVoters(List.of()).hasQuorum("a"::equals)).isFalse();
  }

  @Test
  void moveWithAFourthReplicaIndexLowersNoQuorum() {
    Hosting hosting = Hosting.NONE.addTargets(List.of("a", "b", "c"), 3);
    Hosting moving = hosting.addTargets(List.of("b", "c", "d")).addTargets(List.of("a", "d", "e"));

    assertThat(moving.voters()).containsExactly("a", "b", "c", "d");
    assertThat(moving.isQuorumLowered()).isFalse();
    assertThat(hosting.withVoters(List.of("a")).isQuorumLowered()).isTrue();
  }

  @Test
  void twoSurvivorsOfFiveReplicasMustAgree() {
    Hosting hosting =
        Hosting.NONE.addTargets(List.of("a", "b", "c", "d", "e"), 5).withVoters(List.of("a", "b"));

    assertThat(hosting.hasQuorum("a"::equals)).isFalse();
    assertThat(hosting.hasQuorum(List.of("a", "b")::contains)).isTrue();
  }

  @Test
  void addedReplicasRaiseTheQuorumOnlyOnceTheyVote() {
    Hosting two = Hosting.NONE.addTargets(List.of("a", "b"));
    Hosting five =
        two.addTargets(List.of("a", "b", "c")).addTargets(List.of("a", "b", "c", "d", "e"));

    assertThat(five.createRoute(false, 0).publishers()).containsExactly("a", "b");
    assertThat(five.createRoute(false, 0).quorum()).isOne();
    assertThat(five.withVoters(List.of()).createRoute(false, 0).quorum()).isEqualTo(3);
  }

  @Test
  void hostsKeepDistinctVotesWhenARetainedHostChangesItsIndex() {
    List<String> hosts = List.of("a", "b", "c");

    Hosting moving = Hosting.NONE.addTargets(hosts).addTargets(List.of("c", "d", "e"));

    assertThat(hosts).map(moving::getReplicaIndex).doesNotHaveDuplicates();
  }
}
