package io.bumpless.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Network;
import io.bumpless.model.Timing;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangePreview;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.PlanReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ChangeOptionsTest {
  @Test
  void admitsOnlyTheDeletionsOfThePreview() {
    Network network = new Network(new Timing(20, 100_000, 40_000), List.of(), List.of());
    ChangeRequest request =
        new ChangeRequest(
            "id",
            network,
            null,
            false,
            "",
            new TreeMap<>(Map.of("added", 1L, "replaced", 2L)),
            false);
    PlanReport plan =
        new PlanReport(
            1,
            List.of(),
            List.of(),
            List.of("added", "replaced"),
            List.of("filter"),
            List.of(),
            List.of("removed", "replaced"),
            List.of(),
            new TreeMap<>(Map.of("filter", 8L, "removed", 8L)),
            new TreeMap<>(Map.of("filter", List.of("history"))),
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            new TreeMap<>(),
            null);

    ChangeRequest limited =
        new ChangeOptions()
            .limitDeletions(
                request, new ChangePreview(plan, NetworkDiff.compute(network, network), List.of()));

    assertThat(limited.deletableComponents())
        .containsExactly("filter/history", "removed", "replaced");
  }
}
