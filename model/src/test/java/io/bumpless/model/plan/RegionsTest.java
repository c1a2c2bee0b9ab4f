package io.bumpless.model.plan;

import static io.bumpless.model.Networks.createComponent;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Network;
import io.bumpless.model.Networks;
import io.bumpless.model.SubstationSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegionsTest {
  private final Regions regions = new Regions();

  @Test
  void edgeOfEitherNetworkJoinsRegions() {
    regions.addNetwork(createPair("south"), SubstationSpec::name);
    assertThat(regions.getKey("a"))
        .isEqualTo(regions.getKey("north"))
        .isNotEqualTo(regions.getKey("b"));

    regions.addNetwork(createPair("a"), SubstationSpec::name);
    assertThat(regions.getKey("north")).isEqualTo(regions.getKey("south"));
  }

  @Test
  void sharedGroupJoinsRegions() {
    regions.addNetwork(createPair("south"), _ -> "group");

    assertThat(regions.getKey("a")).isEqualTo(regions.getKey("b"));
  }

  private static Network createPair(String secondInput) {
    return new Network(
        Networks.TIMING,
        List.of(new SubstationSpec("north", "a", null), new SubstationSpec("south", "b", null)),
        List.of(createComponent("a", 5, 2, "north"), createComponent("b", 5, 2, secondInput)));
  }
}
