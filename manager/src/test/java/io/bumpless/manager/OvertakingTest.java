package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.Transition;
import io.bumpless.model.Network;
import io.bumpless.model.plan.FieldEdit;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a revert does to the uncommitted changes that it overtakes. */
class OvertakingTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @Test
  void overtakenChangeKeepsItsOwnValue() {
    applyEdit(
        "regretted",
        setGain("16").andThen(network -> network.getComponent("filter-0").version = "2"));
    applyEdit("raise", setGain("32"));
    holdEdit("lower", setGain("16"));

    applyRevert();

    assertThat(listEdits("lower")).containsExactly("32 -> 16");
    assertThat(cluster.getChange("lower").warnings()).isEmpty();
  }

  @Test
  void overtakenChangeWarnsOfARepeatedEditThatItLoses() {
    Network base = cluster.network.build();
    applyEdit("regretted", setGain("16"));
    cluster.network.getComponent("control-0").version = "2";
    ChangeRequest repeating =
        new ChangeRequest("repeating", cluster.network.build(), null, true, "").withBase(base);
    cluster.awaitResult(cluster.service.submitChange(ManagerFixture.USER, repeating));
    cluster.awaitState("repeating", ChangeState.HELD);

    applyRevert();
    cluster.awaitState("repeating", ChangeState.HELD);
    cluster.awaitResult(cluster.service.commitChange("approver", "repeating"));

    assertThat(cluster.awaitState("repeating", ChangeState.APPLIED).warnings())
        .singleElement()
        .asString()
        .contains("a revert has undone", "filter-0", "gain")
        .doesNotContain("more");
    assertThat(listEdits("repeating")).containsExactly("1 -> 2");
  }

  @Test
  void changeBehindAHeldOneKeepsAValueThatEqualsTheRevertedOne() {
    applyEdit("regretted", setGain("16"));
    holdEdit("raise", setGain("32"));
    cluster.submitNextEdit("lower", false, setGain("16"));

    applyRevert();
    cluster.awaitState("raise", ChangeState.HELD);
    cluster.awaitResult(cluster.service.commitChange("approver", "raise"));

    cluster.awaitState("lower", ChangeState.APPLIED);
    assertThat(listEdits("lower")).containsExactly("32 -> 16");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesAnOvertakenEditOfARemovedComponent(boolean hasBase) {
    applyEdit("regretted", network -> network.addComponent("stage", "sub-0"));
    if (hasBase) {
      holdEdit("tuning", network -> network.getComponent("stage").version = "2");
    } else {
      cluster.network.getComponent("stage").version = "2";
      cluster.holdChange("tuning");
    }

    applyRevert();

    assertThat(cluster.awaitState("tuning", ChangeState.REFUSED).reason())
        .contains("component stage", "change undo");
  }

  @Test
  void overtakenEditOfTheInputsLosesTheRevertedInput() {
    applyEdit("addition", network -> network.addComponent("stage", "sub-0"));
    applyEdit(
        "regretted",
        network -> network.getComponent("control-0").inputs = List.of("filter-0", "stage"));
    holdEdit(
        "wiring", network -> network.getComponent("control-0").inputs = List.of("sub-0", "stage"));

    applyRevert();

    assertThat(listEdits("wiring")).containsExactly("[filter-0] -> [sub-0]");
  }

  @Test
  void revertInvalidatesTheBaseEpochOfAnOvertakenChange() {
    applyEdit("regretted", setGain("16"));
    long epoch = cluster.getChange("regretted").epoch();
    cluster.awaitResult(
        cluster.service.submitChange(
            ManagerFixture.USER,
            new ChangeRequest("guarded", cluster.network.build(), epoch, true, "")));

    applyRevert();

    assertThat(cluster.awaitState("guarded", ChangeState.REFUSED).reason())
        .contains("planned against epoch " + epoch);
  }

  @Test
  void revertOfACancelledChangeOvertakesNothing() {
    holdEdit("cancelled", setGain("16"));
    cluster.awaitResult(cluster.service.cancelChange(ManagerFixture.USER, "cancelled"));
    cluster.holdChange("held");
    List<Transition> transitions = cluster.log.readState().desired().transitions();

    cluster.submitRevert("undo", "cancelled", false);

    cluster.awaitState("undo", ChangeState.REFUSED);
    assertThat(cluster.log.readState().desired().transitions()).isEqualTo(transitions);
  }

  private static Consumer<TestNetwork> setGain(String value) {
    return network -> network.getComponent("filter-0").params.put("gain", value);
  }

  private void applyEdit(String id, Consumer<TestNetwork> edit) {
    cluster.submitNextEdit(id, false, edit);
    cluster.awaitState(id, ChangeState.APPLIED);
  }

  private void holdEdit(String id, Consumer<TestNetwork> edit) {
    cluster.submitNextEdit(id, true, edit);
    cluster.awaitState(id, ChangeState.HELD);
  }

  private void applyRevert() {
    cluster.submitRevert("undo", "regretted", false);
    cluster.awaitState("undo", ChangeState.APPLIED);
  }

  private List<String> listEdits(String id) {
    return cluster.awaitResult(cluster.service.listEdits(id)).stream()
        .map(FieldEdit::formatValues)
        .toList();
  }
}
