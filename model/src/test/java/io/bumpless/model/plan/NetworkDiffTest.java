package io.bumpless.model.plan;

import static io.bumpless.model.Networks.createComponent;
import static io.bumpless.model.Networks.createNetwork;
import static io.bumpless.model.Networks.pinComponent;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import org.junit.jupiter.api.Test;

class NetworkDiffTest {
  private static final ComponentSpec FIRST = createComponent("first", 5, 2, "sub");
  private static final ComponentSpec SLOWER_FIRST = createComponent("first", 9, 2, "sub");
  private static final ComponentSpec EXTRA = createComponent("extra", 5, 2, "sub");
  private static final ComponentSpec LAST = createComponent("last", 5, 2, "first");

  @Test
  void orderOfEntriesIsNoDifference() {
    NetworkDiff diff =
        NetworkDiff.compute(createNetwork(FIRST, EXTRA, LAST), createNetwork(EXTRA, FIRST, LAST));

    assertThat(diff.components()).isEmpty();
    assertThat(diff.substations()).isEmpty();
  }

  @Test
  void sharesOnlyEqualComponents() {
    Network after = createNetwork(createComponent("last", 5, 2, "first"), SLOWER_FIRST, EXTRA);

    Network shared = NetworkDiff.shareComponents(createNetwork(FIRST, LAST), after);

    assertThat(shared).isEqualTo(after);
    assertThat(shared.components().getFirst()).isSameAs(LAST);
  }

  @Test
  void moveIsAnEditThatKeepsTheDefinition() {
    NetworkDiff diff =
        NetworkDiff.compute(createNetwork(FIRST), createNetwork(pinComponent(FIRST, "w0", "w1")));

    assertThat(diff.components())
        .extracting(NetworkDiff.ComponentEdit::changesDefinition)
        .containsExactly(false);
  }

  @Test
  void revertRestoresChangedRemovedAndAddedEntries() {
    Network before = createNetwork(FIRST, LAST);
    Network after = createNetwork(SLOWER_FIRST, EXTRA);

    assertThat(NetworkDiff.compute(before, after).revertIn(after)).isEqualTo(before);
  }

  @Test
  void revertKeepsLaterEdits() {
    NetworkDiff diff =
        NetworkDiff.compute(createNetwork(FIRST, LAST), createNetwork(SLOWER_FIRST, LAST));
    Network later = createNetwork(pinComponent(SLOWER_FIRST, "w0", "w1"), EXTRA, LAST);

    assertThat(diff.revertIn(later))
        .isEqualTo(createNetwork(pinComponent(FIRST, "w0", "w1"), EXTRA, LAST));
  }
}
