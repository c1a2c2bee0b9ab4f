package io.bumpless.model.plan;

import static io.bumpless.model.SemanticsVersion.CURRENT;
import static io.bumpless.model.SemanticsVersion.INITIAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Networks;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Requests name the current semantics, and the running network those of an earlier release. */
class SemanticsUpgradeTest {
  private static final ComponentSpec FILTER = Networks.createComponent("filter", 10, 3, "sub");
  private static final ComponentSpec RELAY = Networks.createComponent("relay", 10, 3, "filter");
  private static final Network BASE = Networks.createNetwork(FILTER, RELAY);
  private static final Network RUNNING =
      Networks.createNetwork(withInitialSemantics(FILTER), withInitialSemantics(RELAY));

  @Test
  void wholeNetworkUpgradesEveryComponent() {
    assertThat(FieldEdit.listAll(NetworkDiff.compute(RUNNING, BASE)))
        .extracting(edit -> edit.formatPath() + " " + edit.formatValues())
        .containsExactly(
            "component filter: semantics_version 0 -> " + CURRENT,
            "component relay: semantics_version 0 -> " + CURRENT);
  }

  @Test
  void editUpgradesOnlyItsComponentAndItsRevertUndoesThat() {
    Network merged = applyEdits(FILTER, Networks.createComponent("relay", 20, 3, "filter"));

    assertThat(listVersions(merged)).containsExactly(INITIAL, CURRENT);
    assertThat(NetworkDiff.compute(RUNNING, merged).revertIn(merged)).isEqualTo(RUNNING);
  }

  @Test
  void moveKeepsTheSemantics() {
    assertThat(listVersions(applyEdits(FILTER, Networks.pinComponent(RELAY, "worker-0"))))
        .containsExactly(INITIAL, INITIAL);
  }

  @Test
  void waveOfARolloutUpgradesItsComponents() {
    assertThat(NetworkMerge.applyEdits(NetworkDiff.compute(RUNNING, BASE), RUNNING))
        .isEqualTo(BASE);
  }

  @Test
  void earlierSemanticsConflictWithNoRemoval() {
    NetworkDiff removal = NetworkDiff.compute(BASE, Networks.createNetwork(FILTER));

    assertThat(NetworkMerge.findConflicts(removal, RUNNING)).isEmpty();
  }

  private static Network applyEdits(ComponentSpec... components) {
    return NetworkMerge.applyEdits(
        NetworkDiff.compute(BASE, Networks.createNetwork(components)), RUNNING);
  }

  private static List<Integer> listVersions(Network network) {
    return network.components().stream().map(spec -> spec.definition().semanticsVersion()).toList();
  }

  private static ComponentSpec withInitialSemantics(ComponentSpec spec) {
    return new ComponentSpec(
        spec.definition().withSemanticsVersion(INITIAL), spec.replicas(), spec.nodes());
  }
}
