package io.bumpless.simulator;

import static io.bumpless.simulator.SavedStateFixture.COMPONENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.State;
import io.bumpless.engine.StateCopies;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.StepRate;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.RestoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A new cluster starts from the state of a slow component whose output is not due yet. */
class SlowOutputRestoreTest {
  private static final String CONSUMER = "relay";

  /** A simulation has a release after 15 s, which is due after 75 s. */
  private static final StepRate RATE = new StepRate(1200, 300, 1200);

  private final SavedStateFixture restored = new SavedStateFixture(2);

  @BeforeEach
  void restoreBeforeTheDueTick() {
    SavedStateFixture original = new SavedStateFixture(1);
    original.feed.setDropProbability(0);
    original.applyNetwork(createNetwork());
    original.simulation.runFor(Duration.ofSeconds(20));
    byte[] snapshot = original.exportSnapshot(COMPONENT);
    try (State state = StateCopies.restoreState(snapshot)) {
      assertThat(state.getPendingOutputs()).hasSize(1);
    }

    restored.simulation.runFor(Duration.ofSeconds(30));
    long importId = restored.importSnapshot(snapshot);
    RestoreRequest request = new RestoreRequest("change-" + (importId + 1), List.of(), List.of());
    restored.callStateService(service -> service.startRestore(request));
    assertThat(restored.applyNetwork(createNetwork(), Map.of(COMPONENT, importId), false).state())
        .isEqualTo(ChangeState.APPLIED);
  }

  /** Its frame has an epoch of the other cluster. */
  @Test
  void producerDropsTheOutput() {
    try (State state = StateCopies.restoreState(restored.exportSnapshot(COMPONENT))) {
      assertThat(state.getPendingOutputs()).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Bug 500: the gateways expect no output from before the first activation",
      withExceptions = AssertionError.class)
  void consumerGetsTheOutputAtItsDueTick() {
    restored.simulation.runFor(Duration.ofSeconds(50));

    try (State state = StateCopies.restoreState(restored.exportSnapshot(CONSUMER))) {
      assertThat(state.getHeldValues()).containsKey(COMPONENT);
    }
  }

  private static Network createNetwork() {
    ComponentDefinition producer =
        Probes.createDefinition(COMPONENT, "1", "north", 200, Map.of()).withRate(RATE);
    ComponentDefinition consumer =
        NetworkGenerator.createProbe(
            CONSUMER, "1", List.of("north"), List.of(COMPONENT), new TreeMap<>());
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("north", CONSUMER, null)),
        List.of(
            new ComponentSpec(producer, 3, List.of()), new ComponentSpec(consumer, 3, List.of())));
  }
}
