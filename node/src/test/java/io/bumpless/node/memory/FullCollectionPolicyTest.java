package io.bumpless.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullCollectionPolicyTest {
  private static final long MIB = 1L << 20;
  private final FullCollectionPolicy policy = new FullCollectionPolicy(0, () -> true);

  @Test
  void givesEachOf120NodesItsOwnHalfSecond() {
    assertThat(
            IntStream.range(0, 120)
                .mapToLong(
                    index ->
                        new FullCollectionPolicy(index, () -> true).getSlotDelayMs(1_234_567)
                            / 500))
        .doesNotHaveDuplicates()
        .allMatch(slot -> slot >= 0 && slot < 120);
  }

  @Test
  void collectsOutsideItsSlotOnlyIfALargeOldGenerationIsMostlyGarbage() {
    assertThat(policy.isCollectionUrgent(1_000 * MIB)).isFalse();
    assertThat(policy.isCollectionUrgent(1_100 * MIB)).isTrue();
    policy.recordCollection(600 * MIB);

    assertThat(policy.isCollectionUrgent(1_700 * MIB)).isFalse();
    assertThat(policy.isCollectionUrgent(1_900 * MIB)).isTrue();
  }

  @Test
  void collectsOnceTheGarbageExceedsTheLiveSize() {
    assertThat(policy.isCollectionDue(70 * MIB, 0, 0.1)).isFalse();
    assertThat(policy.isCollectionDue(400 * MIB, 0, 0.1)).isTrue();
    policy.recordCollection(300 * MIB);

    assertThat(policy.isCollectionDue(590 * MIB, 0, 0.1)).isFalse();
    assertThat(policy.isCollectionDue(610 * MIB, 0, 0.1)).isTrue();
    policy.recordCollection(10 * MIB);

    assertThat(policy.isCollectionDue(70 * MIB, 0, 0.1)).isFalse();
    assertThat(policy.isCollectionDue(90 * MIB, 0, 0.1)).isTrue();
  }

  @Test
  void toleratesMoreGarbageDuringAFaultOrOnABusyMachine() {
    assertThat(policy.isCollectionDue(230 * MIB, 20 * MIB, 0.1)).isFalse();
    assertThat(policy.isCollectionDue(230 * MIB, 0, 0.9)).isFalse();
    assertThat(policy.isCollectionDue(250 * MIB, 20 * MIB, 0.9)).isTrue();
  }

  @Test
  void collectsOnlyUrgentlyWhileAPeerIsDown() {
    FullCollectionPolicy unmasked = new FullCollectionPolicy(0, () -> false);

    assertThat(unmasked.isCollectionDue(900 * MIB, 0, 0.1)).isFalse();
    assertThat(unmasked.isCollectionUrgent(1_100 * MIB)).isTrue();
  }
}
