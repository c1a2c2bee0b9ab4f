package io.bumpless.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullCollectionPolicyTest {
  private static final long MIB = 1L << 20;
  private final FullCollectionPolicy policy = new FullCollectionPolicy(0);

  @Test
  void givesEachOf120NodesItsOwnHalfSecond() {
    assertThat(
            IntStream.range(0, 120)
                .mapToLong(
                    index -> new FullCollectionPolicy(index).getSlotDelayMs(1_234_567) / 500))
        .doesNotHaveDuplicates()
        .allMatch(slot -> slot >= 0 && slot < 120);
  }

  @Test
  void collectsOnceTheGarbageExceedsTheLiveSize() {
    assertThat(policy.decideCollection(70 * MIB, 0)).isFalse();
    assertThat(policy.decideCollection(400 * MIB, 0)).isTrue();
    policy.recordCollection(300 * MIB);

    assertThat(policy.decideCollection(590 * MIB, 0)).isFalse();
    assertThat(policy.decideCollection(610 * MIB, 0)).isTrue();
    policy.recordCollection(10 * MIB);

    assertThat(policy.decideCollection(70 * MIB, 0)).isFalse();
    assertThat(policy.decideCollection(90 * MIB, 0)).isTrue();
  }

  @Test
  void defersByOneSlotWhileABacklogGrows() {
    assertThat(IntStream.range(0, 4).mapToObj(_ -> policy.decideCollection(200 * MIB, 20 * MIB)))
        .containsExactly(false, true, false, true);
  }
}
