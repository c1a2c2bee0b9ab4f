package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.RolloutRequest;
import io.bumpless.protocol.http.ApiLimits;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestValidationTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @ParameterizedTest
  @ValueSource(strings = {"", "half-\uD800"})
  void refusesAnIdThatNoPathCanName(String id) {
    RolloutRequest rollout =
        new RolloutRequest(
            new ChangeRequest(id, cluster.network.build(), null, false, ""),
            1000,
            List.of(),
            List.of());

    assertThatThrownBy(() -> cluster.submitChange(id)).hasMessageContaining("id must have");
    assertThatThrownBy(() -> cluster.submitRevert(id, "initial", false))
        .hasMessageContaining("id must have");
    assertThatThrownBy(
            () -> cluster.awaitResult(cluster.service.startRollout(ManagerFixture.USER, rollout)))
        .hasMessageContaining("id must have");
  }

  @Test
  void endsAStoredChangeWithAnEmptyId() {
    ChangeRequest request = new ChangeRequest("", cluster.network.build(), null, true, "");
    cluster.log.propose(
        VersionedCodec.ENTRY.encode(
            new LogEntry.Submit(request, new LogEntry.Origin(ManagerFixture.USER, 1))));

    cluster.applyChange("next");

    assertThat(cluster.getChange("").state()).isEqualTo(ChangeState.REFUSED);
  }

  @Test
  void refusesDuplicateNamesInARequestWithABase() {
    Network base = cluster.network.build();
    cluster.network.addComponent("monitor", "sub-0");
    List<ComponentSpec> components = new ArrayList<>(cluster.network.build().components());
    cluster.network.addComponent("monitor", "sub-1");
    components.add(cluster.network.build().components().getLast());
    ChangeRequest request =
        new ChangeRequest(
                "duplicate",
                new Network(base.timing(), base.substations(), components),
                null,
                false,
                "")
            .withBase(base);

    assertThatThrownBy(
            () -> cluster.awaitResult(cluster.service.submitChange(ManagerFixture.USER, request)))
        .hasMessageContaining("duplicate name monitor");
  }

  @Test
  void exceptionDuringPlanningRefusesOnlyThatChange() {
    cluster.workers.forEach(worker -> worker.maxInspectionResultCount = 0);
    cluster.network.addComponent("monitor", "sub-0");
    cluster.submitChange("without-profile");

    assertThat(cluster.awaitState("without-profile", ChangeState.REFUSED).reason())
        .contains("internal error", "NullPointerException");
    cluster.workers.forEach(worker -> worker.maxInspectionResultCount = Integer.MAX_VALUE);
    cluster.applyChange("next");
  }

  @Test
  void appliesAChangeWhosePlanExceedsOneLogEntry() {
    byte[] model = new byte[9 << 20];
    new Random(1).nextBytes(model);
    cluster
        .network
        .getComponent("filter-0")
        .params
        .put("model", Base64.getEncoder().encodeToString(model));

    cluster.applyChange("large");

    assertThat(cluster.getComponent("filter-0").spec().definition().params().get("model"))
        .hasSize(12 << 20);
    assertThat(cluster.log.entries.stream().map(entry -> entry.length))
        .allMatch(length -> length <= ApiLimits.MAX_BODY_BYTES);
  }
}
