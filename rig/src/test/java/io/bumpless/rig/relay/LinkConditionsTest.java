package io.bumpless.rig.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.rig.relay.LinkConditions.Transmission;
import io.bumpless.rig.scenario.FaultEffect;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LinkConditionsTest {
  @Test
  void connectionsOfNodeShareRateLimitPerDirection() {
    LinkConditions conditions = new LinkConditions();
    conditions.add(
        new LinkConditions.Condition(new FaultEffect.SlowLink(80_000, 8), Set.of("slow")));

    assertThat(conditions.scheduleTransmission("slow", "a", 1000, 0))
        .isEqualTo(new Transmission(1_000_000, 81_000_000));
    assertThat(conditions.scheduleTransmission("slow", "b", 1000, 0))
        .isEqualTo(new Transmission(2_000_000, 82_000_000));
    assertThat(conditions.scheduleTransmission("a", "slow", 1000, 0))
        .isEqualTo(new Transmission(1_000_000, 81_000_000));
    assertThat(conditions.scheduleTransmission("a", "b", 1000, 0))
        .isEqualTo(new Transmission(0, 0));
  }
}
