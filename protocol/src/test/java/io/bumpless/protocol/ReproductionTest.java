package io.bumpless.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.ReplicaReport.Reproduction;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReproductionTest {
  private static final Map<Long, Long> GAP = Map.of(100L, 120L);

  @Test
  void replicaThatReproducesTheOutputsAfterAGapVouchesForTheGap() {
    Reproduction healthy = new Reproduction(200, GAP, 0, 0);

    assertThat(healthy.abstainsOn(100)).isFalse();
    assertThat(healthy.abstainsOn(200)).isTrue();
  }

  @Test
  void replicaThatContradictsALaterOutputAbstainsOnlyOnItsGap() {
    Reproduction contradicting = new Reproduction(200, GAP, 150, 1);

    assertThat(contradicting.abstainsOn(119)).isTrue();
    assertThat(contradicting.abstainsOn(120)).isFalse();
  }
}
