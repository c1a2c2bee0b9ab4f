package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Sha256;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay of the ticks since the cut charges a step as before, or the difference is reported. */
class BudgetChangeTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(BudgetChangeType.class);
  private static final long EXCESSIVE_ITERATIONS = 100_000_000;

  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;

  @ParameterizedTest
  @ValueSource(longs = {0, EXCESSIVE_ITERATIONS})
  void keepsTheOutcomeOfAStepWhoseChargeIsUnchanged(long iterations) {
    long costlyTick = restartAfterCostlyStep(iterations, iterations);
    fixture.waitForCutAfter(costlyTick + 5);
    fixture.runSeconds(3);

    assertThat(testbed.feed.getResults().values())
        .filteredOn(CycleResult::hasFailed)
        .hasSize(iterations > 0 ? 1 : 0);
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

  @ParameterizedTest
  @ValueSource(longs = {0, EXCESSIVE_ITERATIONS})
  void reportsAStepWhoseOutcomeHasChanged(long oldIterations) {
    long costlyTick = restartAfterCostlyStep(oldIterations, EXCESSIVE_ITERATIONS - oldIterations);

    fixture.waitForResolution(Resolution.Kind.HISTORY_LOST);
    fixture.waitForCutAfter(costlyTick + 5);

    new ResultLogCheck(testbed).checkResults(List.copyOf(testbed.feed.getResults().values()));
  }

  /** Returns the tick of that step. */
  private long restartAfterCostlyStep(long oldIterations, long newIterations) {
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
    fixture.startNodes(NodeRole.WORKER);
    fixture.startNodes(NodeRole.MANAGER);
    return costlyTick;
  }
}
