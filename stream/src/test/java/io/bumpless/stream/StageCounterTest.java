package io.bumpless.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StageCounterTest {
  private static final int STAGE = 3;

  /** The low half of the tick overflows during each test. */
  private static final long FIRST_TICK = (9L << 31) - 2;

  private final StageCounter counter = new StageCounter();

  @BeforeEach
  void countFirstTick() {
    assertThat(countEntries(0, 0, 0)).containsOnly(false);
    counter.sweep();
  }

  @Test
  void completesEachOfSeveralOverlappingTicksOnce() {
    assertThat(countEntries(1, 2, 3, 1, 2, 3)).containsOnly(false);
    assertThat(countEntries(1, 2, 3)).containsOnly(true);
    assertThat(countEntries(4, 4, 4)).containsExactly(false, false, true);
  }

  @Test
  void expectsAnAddedStreamFromTheNextTick() {
    assertThat(countEntries(1, 1, 1, 1)).containsExactly(false, false, true, false);
    assertThat(countEntries(2, 2, 2, 2)).containsExactly(false, false, false, true);
  }

  @Test
  void expectsARemovedStreamOnlyUntilTheNextSweep() {
    assertThat(countEntries(1, 1, 2, 2)).containsOnly(false);
    counter.sweep();

    assertThat(countEntries(3, 3)).containsExactly(false, true);
  }

  @Test
  void waitsForAFailedPublisherOfManyInOneTickOnly() {
    assertThat(countEntries(1, 1, 1, 1, 2, 2, 2)).endsWith(false, false, false);

    assertThat(countEntries(3, 3, 3)).containsExactly(false, false, true);
  }

  @Test
  void keepsTheExpectedCountOverSweepsWithoutEntries() {
    counter.sweep();

    assertThat(countEntries(160, 160, 160)).containsExactly(false, false, true);
  }

  @Test
  void ignoresAReplicaThatIsFarBehind() {
    assertThat(countEntries(1, -15, -31, 1, 1)).containsExactly(false, false, false, false, true);
  }

  private List<Boolean> countEntries(int... tickOffsets) {
    return Arrays.stream(tickOffsets)
        .mapToObj(offset -> counter.countEntry(STAGE, FIRST_TICK + offset))
        .toList();
  }
}
