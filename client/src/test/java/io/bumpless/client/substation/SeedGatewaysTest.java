package io.bumpless.client.substation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SeedGatewaysTest {
  private static final List<String> GATEWAYS =
      IntStream.range(0, 11).mapToObj(index -> "gateway-" + index).toList();

  private final SeedGateways seeds = new SeedGateways(GATEWAYS, -5);

  @Test
  void triesEveryGatewayWhileNoneAnswers() {
    Set<String> asked = new HashSet<>();
    for (int round = 0; round < 4; round++) {
      assertThat(seeds.getSelected()).hasSize(3);
      asked.addAll(seeds.getSelected());
      seeds.updateSelection(true);
    }

    assertThat(asked).containsExactlyInAnyOrderElementsOf(GATEWAYS);
  }

  @Test
  void asksOtherGatewaysOnlyOnceAConfiguredOneIsRemoved() {
    var configured = new SeedGateways(List.of("old"), 0);

    configured.replaceRemovedGateways(List.of("new", "old"));
    configured.updateSelection(true);
    assertThat(configured.getSelected()).containsExactly("old");

    configured.replaceRemovedGateways(List.of("new"));
    configured.updateSelection(true);
    assertThat(configured.getSelected()).containsExactly("new");
  }

  @Test
  void selectsNoneOnlyWhileAllSubstationsAreLocatedAndAGatewayAnswers() {
    List<String> initial = seeds.getSelected();

    seeds.recordAnswer();
    seeds.updateSelection(true);
    assertThat(seeds.getSelected()).isEqualTo(initial);

    seeds.recordAnswer();
    seeds.updateSelection(false);
    assertThat(seeds.getSelected()).isEmpty();

    seeds.updateSelection(false);
    assertThat(seeds.getSelected()).hasSize(3);
  }
}
