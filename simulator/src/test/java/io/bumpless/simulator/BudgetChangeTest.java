package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Sha256;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An upgrade replays the ticks since the cut, and the state must match what was delivered. */
class BudgetChangeTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(BudgetChangeType.class);
  private static final long EXCESSIVE_ITERATIONS = 100_000_000;

  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;

  @ParameterizedTest
  @ValueSource(longs = {0, EXCESSIVE_ITERATIONS})
  void keepsTheOutcomeOfAStepWhoseChargeIsUnchanged(long iterations) {
    checkUpgrade(iterations, iterations);
  }

  @Test
  @ExpectedToFail("Bug 237: a replay applies a failed step that the new release charges less")
  void appliesNoStepThatTheEarlierReleaseFailed() {
    checkUpgrade(EXCESSIVE_ITERATIONS, 0);
  }

  @Test
  @ExpectedToFail("Bug 235: a replay undoes a delivered step that the new release charges more")
  void keepsAStepThatTheEarlierReleaseDelivered() {
    checkUpgrade(0, EXCESSIVE_ITERATIONS);
  }

  private void checkUpgrade(long oldIterations, long newIterations) {
    testbed.callLeader(service -> service.storeArtifact(Sha256.computeHex(JAR), JAR));
    long costlyTick = testbed.getCurrentTick() + 200;
    Map<String, String> params =
        Map.of(
            "costly_tick", Long.toString(costlyTick),
            "old_iterations", Long.toString(oldIterations),
            "new_iterations", Long.toString(newIterations));
    fixture.applyNetwork(StepCounts.createNetwork(JAR, BudgetChangeType.NAME, 1, 3, params));
    fixture.waitForCutAfter(0);
    fixture.runUntilJustBefore(costlyTick);
    fixture.crashNodes(NodeRole.MANAGER);
    fixture.runUntilJustBefore(costlyTick + 5);
    fixture.crashNodes(NodeRole.WORKER);
    testbed.getNames(NodeRole.WORKER).forEach(this::deleteRecordedOutputs);
    fixture.startNodes(NodeRole.WORKER);
    fixture.startNodes(NodeRole.MANAGER);
    fixture.waitForCutAfter(costlyTick + 5);
    fixture.runSeconds(3);

    assertThat(testbed.feed.getResults().values())
        .filteredOn(CycleResult::hasFailed)
        .hasSize(oldIterations > 0 ? 1 : 0);
    List<CycleResult> delivered =
        testbed.feed.getResults().values().stream()
            .filter(result -> result.command() != null)
            .sorted(Comparator.comparingLong(CycleResult::tick))
            .toList();
    assertThat(delivered.getLast().tick()).isGreaterThan(costlyTick + 5);
    ByteBuffer payload = ByteBuffer.wrap(requireNonNull(delivered.getLast().command()).payload());
    assertThat(payload.order(ByteOrder.LITTLE_ENDIAN).getLong())
        .as("step count in the state")
        .isEqualTo(delivered.size());
  }

  /** Release 3c718a5 wrote no journal of outputs. */
  private void deleteRecordedOutputs(String worker) {
    var storage = fixture.simulation.getNode(worker).getStorage();
    storage.list("recorded-outputs-").forEach(storage::delete);
  }
}
