package io.bumpless.model.plan;

import static io.bumpless.model.Networks.createComponent;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Networks;
import java.util.List;
import org.junit.jupiter.api.Test;

class NetworkGraphTest {
  private final NetworkGraph graph =
      new NetworkGraph(
          Networks.createNetwork(
              createComponent("join", 5, 2, "middle", "side"),
              createComponent("middle", 5, 2, "head"),
              createComponent("side", 5, 2, "sub"),
              createComponent("head", 5, 2, "sub"),
              createComponent("tail", 5, 2, "join")));

  @Test
  void componentsFollowTheirInputs() {
    assertThat(graph.getTopologicalOrder())
        .extracting(ComponentSpec::name)
        .hasSize(5)
        .containsSubsequence("head", "middle", "join", "tail")
        .containsSubsequence("side", "join");
  }

  @Test
  void onlyComponentsOnAPathAreBetweenTwoOthers() {
    assertThat(graph.findBetween(List.of("head", "join")))
        .containsExactlyInAnyOrder("head", "middle", "join");
  }
}
