package io.bumpless.simulator;

import static io.bumpless.simulator.SavedStateFixture.COMPONENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.HeldValue;
import io.bumpless.model.Network;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.SignalRequest;
import io.bumpless.protocol.api.SignalStatus;
import io.bumpless.protocol.api.StateService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A consumer whose state is replaced has the current value of a signal from its first tick on. */
class SignalRestoreTest {
  private static final SignalSpec SIGNAL = new SignalSpec("limit", SignalSpec.Type.NUMBER);

  private final SavedStateFixture fixture = new SavedStateFixture(1);

  @Test
  void restorePointHasASupersededValue() {
    fixture.applyNetwork(createNetwork(1));
    sendValue(fixture, "80");
    ChangeStatus upgrade = fixture.applyNetwork(createNetwork(2), Map.of(), true);
    CompletableFuture<byte[]> saved = fixture.captureState(upgrade.activationTick());
    HeldValue current = sendValue(fixture, "55");

    ChangeStatus revert = fixture.restoreState(upgrade, createNetwork(1));

    fixture.expectState(revert, COMPONENT, saved::join);
    expectValue(fixture, revert.activationTick(), current);
    assertThat(fixture.checkHistory()).isZero();
  }

  @Test
  void importHasALaterValueOfAnotherCluster() {
    SavedStateFixture other = new SavedStateFixture(2);
    other.simulation.runFor(Duration.ofSeconds(10));
    other.applyNetwork(createNetwork(1));
    HeldValue foreign = sendValue(other, "80");
    byte[] snapshot = other.exportSnapshot(COMPONENT);
    fixture.applyNetwork(createNetwork(1));
    HeldValue current = sendValue(fixture, "55");
    fixture.simulation.runFor(Duration.ofSeconds(20));

    Map<String, Long> imports = Map.of(COMPONENT, fixture.importSnapshot(snapshot));
    ChangeStatus change = fixture.applyNetwork(createNetwork(1), imports, false);

    assertThat(foreign.originTick()).isBetween(current.originTick() + 1, change.activationTick());
    fixture.expectState(change, COMPONENT, () -> snapshot);
    expectValue(fixture, change.activationTick(), current);
    assertThat(fixture.checkHistory()).isZero();
  }

  @Test
  void backupHasANewerValueInItsAuditRecordThanInItsState() {
    SavedStateFixture original = new SavedStateFixture(2);
    original.applyNetwork(createNetwork(1));
    sendValue(original, "80");
    byte[] snapshot = original.exportSnapshot(COMPONENT);
    HeldValue current = sendValue(original, "55");
    byte[] auditRecord = original.callStateService(StateService::readAuditRecord).get();
    fixture.simulation.runFor(Duration.ofSeconds(30));

    fixture.callStateService(service -> service.restoreAuditRecord("operator", auditRecord));
    long importId = fixture.importSnapshot(snapshot);
    RestoreRequest request = new RestoreRequest("change-" + (importId + 1), List.of(), List.of());
    fixture.callStateService(service -> service.startRestore(request));
    ChangeStatus change =
        fixture.applyNetwork(createNetwork(1), Map.of(COMPONENT, importId), false);

    fixture.expectState(change, COMPONENT, () -> snapshot);
    expectValue(fixture, change.activationTick(), current);
    fixture.checkHistory();
  }

  private static HeldValue sendValue(SavedStateFixture target, String text) {
    var request = new SignalRequest("value-" + text, text, "", 0);
    SignalStatus status =
        target.callLeader(
            service -> service.getSignalService().sendSignal("dispatcher", SIGNAL.name(), request));
    assertThat(status.state()).isEqualTo(SignalStatus.State.APPLIED);
    HeldValue value = new HeldValue(status.originTick(), SIGNAL.encodeValue(text));
    status.ticksByGroup().values().forEach(tick -> expectValue(target, tick, value));
    target.simulation.runFor(Duration.ofSeconds(1));
    return value;
  }

  private static void expectValue(SavedStateFixture target, long tick, HeldValue value) {
    target.runBeforeTick(
        tick,
        interpreter -> interpreter.getState(COMPONENT).putHeldValues(Map.of(SIGNAL.name(), value)));
  }

  private static Network createNetwork(int version) {
    ComponentDefinition consumer =
        new ComponentDefinition(
            COMPONENT,
            "probe",
            null,
            Integer.toString(version),
            List.of("north"),
            List.of(SIGNAL.name()),
            NetworkGenerator.WCET_US,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            /* stepWhenAbsent= */ true);
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("north", COMPONENT, null)),
        List.of(new ComponentSpec(consumer, 3, List.of())),
        List.of(SIGNAL));
  }
}
