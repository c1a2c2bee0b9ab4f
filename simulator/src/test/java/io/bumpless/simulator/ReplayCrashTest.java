package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Sha256;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** After a restart, the workers lack the memory for a step that gateways have delivered. */
class ReplayCrashTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(ReplayCrashType.class);

  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;

  @Test
  void keepsTheDeliveredTicksUntilTheStepPasses() {
    long crashTick = restartAfterCrashTick(10);

    testbed.waitUntil(
        () ->
            testbed.fetchStatus().problems().stream()
                .anyMatch(problem -> problem.formatSummary().contains("exhausts its workers")),
        () -> "status does not name the cause");
    fixture.waitForCutAfter(crashTick);
    long resumedTick = testbed.getCurrentTick();
    fixture.runSeconds(5);

    StepCounts.checkLastCommand(testbed.feed, resumedTick);
  }

  @Test
  void resumesOnceAChangeRemovesTheComponent() {
    long crashTick = restartAfterCrashTick(Long.MAX_VALUE);
    fixture.runSeconds(10);
    assertThat(fixture.fetchCutTick()).isLessThan(crashTick);

    ComponentSpec relay = Probes.createProbe("b-relay", 1, "a");
    fixture.applyNetwork(
        new Network(
            NetworkGenerator.TIMING,
            List.of(new SubstationSpec("a", relay.name(), "a-group")),
            List.of(relay)));

    fixture.waitForCutAfter(testbed.getCurrentTick());
    testbed.waitUntilHealthy();
  }

  @Test
  void resumesOnceAChangeRemovesAComponentWithAConsumer() {
    restartAfterCrashTick(
        Long.MAX_VALUE,
        network ->
            createNetwork(
                network.components().getFirst(), Probes.createProbe("b-relay", 1, "a-relay")));
    fixture.runSeconds(10);

    fixture.applyNetwork(createNetwork(Probes.createProbe("b-relay", 1, "a")));

    fixture.waitForCutAfter(testbed.getCurrentTick());
    testbed.waitUntilHealthy();
  }

  @Test
  void repeatsTheStepWhileAChangeIsHeld() {
    long crashTick = restartAfterCrashTick(10);
    Network network =
        Probes.createNetwork(
            fixture.activations.getLast().network().components().getFirst(),
            Probes.createProbe("b-relay", 1, "a"));
    ChangeRequest request =
        new ChangeRequest("held", network, null, true, "", new TreeMap<>(), false, null, true, 0);
    testbed.callLeader(service -> service.submitChange("operator", request));

    fixture.runSeconds(50);

    fixture.waitForCutAfter(crashTick);
    assertThat(testbed.callLeader(service -> service.submitChange("operator", request)).state())
        .isEqualTo(ChangeState.HELD);
    StepCounts.checkLastCommand(testbed.feed, crashTick);
  }

  private static Network createNetwork(ComponentSpec... components) {
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("a", "b-relay", "a-group")),
        List.of(components));
  }

  private long restartAfterCrashTick(long crashCount) {
    return restartAfterCrashTick(crashCount, UnaryOperator.identity());
  }

  private long restartAfterCrashTick(long crashCount, UnaryOperator<Network> editNetwork) {
    testbed.callLeader(service -> service.storeArtifact(Sha256.computeHex(JAR), JAR));
    long crashTick = testbed.getCurrentTick() + 200;
    Map<String, String> params =
        Map.of("crash_tick", Long.toString(crashTick), "crash_count", Long.toString(crashCount));
    fixture.applyNetwork(
        editNetwork.apply(StepCounts.createNetwork(JAR, ReplayCrashType.NAME, 1, 3, params)));
    fixture.waitForCutAfter(0);
    fixture.runUntilJustBefore(crashTick);
    fixture.crashNodes(NodeRole.MANAGER);
    fixture.runUntilJustBefore(crashTick + 5);
    fixture.restartNodes(testbed.getNames(NodeRole.WORKER));
    fixture.startNodes(NodeRole.MANAGER);
    return crashTick;
  }
}
