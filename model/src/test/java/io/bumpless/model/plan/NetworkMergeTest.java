package io.bumpless.model.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Timing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class NetworkMergeTest {
  private static final Timing TIMING = new Timing(20, 100_000, 40_000);
  private static final Network EMPTY = new Network(TIMING, List.of(), List.of());
  private static final Network BASE = createNetwork("1", Map.of("gain", "1", "limit", "5"));

  @Test
  void keepsTheEditsOfBothSidesToDifferentFields() {
    NetworkDiff edits =
        NetworkDiff.compute(BASE, createNetwork("2", Map.of("gain", "1", "bias", "3")));
    Network running = createNetwork("1", Map.of("limit", "5", "delay", "7"));

    assertThat(NetworkMerge.findConflicts(edits, running)).isEmpty();
    assertThat(NetworkMerge.applyEdits(edits, running))
        .isEqualTo(createNetwork("2", Map.of("bias", "3", "delay", "7")));
  }

  @Test
  void editOfTheRecoveryTimeKeepsAConcurrentEditOfTheDeadline() {
    NetworkDiff edits =
        NetworkDiff.compute(
            EMPTY, new Network(new Timing(20, 100_000, 40_000, 45), List.of(), List.of()));
    Network running = new Network(new Timing(20, 90_000, 40_000), List.of(), List.of());

    assertThat(NetworkMerge.findConflicts(edits, running)).isEmpty();
    assertThat(NetworkMerge.applyEdits(edits, running).timing())
        .isEqualTo(new Timing(20, 90_000, 40_000, 45));
  }

  @Test
  void editsThatAreInEffectDoNotConflict() {
    List<Network> networks = List.of(EMPTY, BASE, createNetwork("2", Map.of()));
    for (Network base : networks) {
      for (Network edited : networks) {
        NetworkDiff edits = NetworkDiff.compute(base, edited);
        assertThat(NetworkMerge.findConflicts(edits, edited)).isEmpty();
        assertThat(NetworkMerge.applyEdits(edits, edited)).isEqualTo(edited);
        assertThat(NetworkMerge.applyEdits(edits, base)).isEqualTo(edited);
      }
    }
  }

  @Test
  void additionOrRemovalConflictsIfItWouldDiscardAnEdit() {
    Network extended = createNetwork("1", Map.of("gain", "1", "limit", "5", "bias", "3"));

    assertThat(NetworkMerge.findConflicts(NetworkDiff.compute(BASE, EMPTY), extended)).hasSize(1);
    assertThat(NetworkMerge.findConflicts(NetworkDiff.compute(BASE, extended), EMPTY)).hasSize(1);
    assertThat(NetworkMerge.findConflicts(NetworkDiff.compute(EMPTY, BASE), extended)).hasSize(1);
    assertThat(NetworkMerge.findConflicts(NetworkDiff.compute(EMPTY, extended), BASE)).isEmpty();
  }

  private static Network createNetwork(String version, Map<String, String> params) {
    ComponentDefinition definition =
        new ComponentDefinition(
            "relay",
            "probe",
            null,
            version,
            List.of("north"),
            List.of(),
            10,
            new TreeMap<>(params),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return new Network(TIMING, List.of(), List.of(new ComponentSpec(definition, 1, List.of())));
  }
}
