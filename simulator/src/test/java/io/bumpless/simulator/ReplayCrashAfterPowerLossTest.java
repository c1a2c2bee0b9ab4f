package io.bumpless.simulator;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Sha256;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** After a power loss of all nodes, the workers lack the memory for a delivered step. */
class ReplayCrashAfterPowerLossTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(ReplayCrashType.class);

  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;

  @Test
  void repeatsAStepWhoseResultTheGatewaysHaveSynced() {
    checkStepIsRepeated(60);
  }

  @Test
  void repeatsAStepWhoseResultNoGatewayHasSynced() {
    checkStepIsRepeated(1);
  }

  private void checkStepIsRepeated(int ticksUntilPowerLoss) {
    testbed.callLeader(service -> service.storeArtifact(Sha256.computeHex(JAR), JAR));
    long crashTick = testbed.getCurrentTick() + 200;
    Map<String, String> params =
        Map.of("crash_tick", Long.toString(crashTick), "crash_count", "10");
    fixture.applyNetwork(StepCounts.createNetwork(JAR, ReplayCrashType.NAME, 1, 3, params));
    fixture.waitForCutAfter(0);
    fixture.runUntilJustBefore(crashTick);
    fixture.crashNodes(NodeRole.MANAGER);
    fixture.runUntilJustBefore(crashTick + ticksUntilPowerLoss);
    fixture.restartNodes(testbed.getNames(NodeRole.GATEWAY));
    fixture.restartNodes(testbed.getNames(NodeRole.WORKER));
    fixture.startNodes(NodeRole.MANAGER);

    fixture.waitForCutAfter(crashTick);
    long resumedTick = testbed.getCurrentTick();
    fixture.runSeconds(5);

    StepCounts.checkLastCommand(testbed.feed, resumedTick);
  }
}
