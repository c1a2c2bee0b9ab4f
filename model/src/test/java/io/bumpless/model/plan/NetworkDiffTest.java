package io.bumpless.model.plan;

import static io.bumpless.model.Networks.createComponent;
import static io.bumpless.model.Networks.createNetwork;
import static io.bumpless.model.Networks.pinComponent;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    // before, after, current, expected
    "a b, a b s, x b s, x b",
    "a b, s a b, s x b, x b",
    "a b, a b s, x a b s, x a b",
    "a b, a b s, b a s, b a",
    "a b, a b s, a b x, a b x",
    "a b, s b, x b, x b",
    "a b, a s, x s, x b",
    "a b, a s, s a, b a",
    "a, s, s x, a x",
    "a b c, a c, x c, x b c",
    "a b c, a c, a x, a b x",
    "a b c, b c, x c, a x c",
    "a b, a, b a, b a",
    "a b, b a, b a x, a b x",
    "a b, b a, x a, a x",
    "a b c, c s a, c s a, a b c"
  })
  void revertKeepsInputPositions(String before, String after, String current, String expected) {
    NetworkDiff diff = NetworkDiff.compute(createConsumer(before), createConsumer(after));

    assertThat(diff.revertIn(createConsumer(current))).isEqualTo(createConsumer(expected));
  }

  @Test
  void revertsTimingAndSubstationsFieldByField() {
    NetworkDiff diff =
        NetworkDiff.compute(
            createSubstation(100, 40, "first", null), createSubstation(200, 40, "last", null));

    assertThat(diff.revertIn(createSubstation(200, 50, "last", "north")))
        .isEqualTo(createSubstation(100, 50, "first", "north"));
  }

  private static Network createConsumer(String inputs) {
    return createNetwork(createComponent("consumer", 5, 2, inputs.split(" ", -1)));
  }

  private static Network createSubstation(
      long deadlineUs, long inputWaitUs, String commandFrom, String group) {
    return new Network(
        new Timing(20, deadlineUs, inputWaitUs),
        List.of(new SubstationSpec("sub", commandFrom, group)),
        List.of());
  }
}
