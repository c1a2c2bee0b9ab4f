package io.bumpless.testkit;

import static io.bumpless.testkit.Payloads.decodeDoubles;
import static io.bumpless.testkit.Payloads.encodeDoubles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ComponentHarnessTest {

  /** The example of docs/sdk.md. */
  public static final class LowPassType implements ComponentType {
    @Override
    public String getName() {
      return "low-pass";
    }

    @Override
    public Component create(Setup setup) {
      double gain = setup.getParameters().getDouble("gain", 0, 1);
      Table level = setup.declareTable("level", Double.BYTES, 1);
      return step -> {
        double previous = level.getDouble(0, 0);
        double next = previous + gain * (step.getInput(0).getDouble(0) - previous);
        level.setDouble(0, 0, next);
        step.getOutput().allocate(Double.BYTES).setDouble(0, next);
      };
    }
  }

  private static final class FieldCounterType implements ComponentType {
    @Override
    public String getName() {
      return "field-counter";
    }

    @Override
    public Component create(Setup setup) {
      long[] count = {0};
      return step -> step.getOutput().allocate(8).setLong(0, count[0]++);
    }
  }

  @Test
  void carriesStateAcrossSwap() {
    TestDefinition filter = TestDefinition.of(new LowPassType()).setParameter("gain", 0.5);
    try (ComponentHarness harness = new ComponentHarness(filter)) {
      assertThat(decodeDoubles(harness.step(encodeDoubles(8)))).containsExactly(4);
      harness.swapTo(filter.setParameter("gain", 0.25));
      assertThat(decodeDoubles(harness.step(encodeDoubles(8)))).containsExactly(5);
      assertThat(harness.step((byte[]) null)).isNull();
      harness.assertRehearsalPasses();
      assertThatThrownBy(() -> harness.step(new byte[3])).hasMessageContaining("IndexOutOfBounds");
    }
  }

  @Test
  void stepsASlowComponentOnlyAtItsPhase() {
    try (ComponentHarness harness =
        new ComponentHarness(TestDefinition.ofBuiltIn("probe").setPeriod(3, 1))) {
      List<Boolean> hasStepped =
          IntStream.range(0, 5).mapToObj(_ -> harness.step(new byte[1]) != null).toList();

      assertThat(hasStepped).containsExactly(false, true, false, false, true);
    }
    assertThatThrownBy(() -> TestDefinition.ofBuiltIn("probe").setPeriod(3, 3))
        .hasMessageContaining("phaseTicks=3");
  }

  @Test
  void stepsWithoutInputsIfTheDefinitionAsksForThat() {
    try (ComponentHarness harness =
        new ComponentHarness(TestDefinition.ofBuiltIn("probe").setStepWhenAbsent(true))) {
      assertThat(harness.step((byte[]) null)).isNotNull();
    }
  }

  @Test
  void detectsStateInJavaFields() {
    try (ComponentHarness harness =
        new ComponentHarness(TestDefinition.of(new FieldCounterType()))) {
      harness.step(new byte[0]);

      assertThatThrownBy(() -> harness.step(new byte[0]))
          .hasMessageContaining("diverges at tick 1");
      assertThatThrownBy(harness::assertRehearsalPasses).hasMessageContaining("nondeterministic");
    }
  }

  @Test
  void migratesStateAndKeepsItAfterFailedMigration() {
    TestDefinition probe = TestDefinition.ofBuiltIn("probe");
    try (ComponentHarness unchanged = new ComponentHarness(probe);
        ComponentHarness migrated = new ComponentHarness(probe)) {
      assertThat(migrated.step(new byte[1])).isEqualTo(unchanged.step(new byte[1]));
      migrated.swapTo(probe.setParameter("state_format", 3));
      probe.setParameter("state_format", 4).setParameter("fault", "migration_throw");

      assertThatThrownBy(() -> migrated.swapTo(probe)).hasMessageContaining("migration_throw");
      assertThat(migrated.step(new byte[2])).isEqualTo(unchanged.step(new byte[2]));
    }
  }
}
