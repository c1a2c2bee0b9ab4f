package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.RevertRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore point can hold a state in another format than its component's version declares. */
class RestoredFormatTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(LastTickType.class);
  private static final String SHA256 = Sha256.computeHex(JAR);
  private static final String METER = SavedStateFixture.COMPONENT;

  private final SavedStateFixture fixture = new SavedStateFixture(1);

  @BeforeEach
  void uploadJar() {
    fixture.callLeader(service -> service.storeArtifact(SHA256, JAR));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 258: the saved state of the migrated component rolls the revert back",
      withExceptions = AssertionError.class)
  void restoresAChangeOfWhichALaterOneHasMigratedAComponent() {
    fixture.applyNetwork(
        createNetwork(
            createComponent(METER, 1, Long.MAX_VALUE),
            createComponent("other", 1, Long.MAX_VALUE)));
    fixture.applyNetwork(
        createNetwork(createComponent(METER, 1, 0), createComponent("other", 1, 0)));
    fixture.applyNetwork(
        createNetwork(createComponent(METER, 2, Long.MAX_VALUE), createComponent("other", 1, 0)));

    assertRestoringRevertApplies("change-2");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 258: the restore point holds the state that was never migrated",
      withExceptions = AssertionError.class)
  void restoresAComponentThatTheRevertOfAFailedMigrationRemoved() {
    fixture.applyNetwork(createNetwork(createComponent(METER, 1, 0)));
    long limitTick = getCurrentTick() + 100;
    fixture.applyHeldNetwork(
        createNetwork(createComponent(METER, 2, limitTick), createComponent("added", 1, 0)),
        () ->
            fixture.simulation.runUntil(
                () -> getCurrentTick() >= limitTick - 1, Duration.ofSeconds(10)),
        () -> {});

    assertRestoringRevertApplies("change-2-revert-1");
  }

  private void assertRestoringRevertApplies(String changeId) {
    fixture.simulation.runFor(Duration.ofSeconds(10));
    fixture.callLeader(
        service ->
            service.revertChange("operator", new RevertRequest("undo", changeId, false, true, "")));
    fixture.simulation.runFor(Duration.ofSeconds(5));

    ChangeStatus revert = fixture.callLeader(service -> service.awaitChange("undo", null, 0));
    assertThat(revert.state()).as(revert.reason()).isEqualTo(ChangeState.APPLIED);
  }

  private long getCurrentTick() {
    return NetworkGenerator.TIMING.getTickAt(fixture.simulation.getUnixUs());
  }

  private static Network createNetwork(ComponentSpec... components) {
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("north", METER, null)),
        List.of(components));
  }

  private static ComponentSpec createComponent(String name, int version, long limitTick) {
    return new ComponentSpec(
        new ComponentDefinition(
            name,
            LastTickType.NAME,
            SHA256,
            Integer.toString(version),
            List.of("north"),
            List.of(),
            200,
            new TreeMap<>(Map.of("limit_tick", Long.toString(limitTick))),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false),
        3,
        List.of());
  }
}
