package io.bumpless.manager.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.Transition;
import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayCommand;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ActivationBatchTest {
  @Test
  void changesOfOneScopeShareARequest() {
    GatewayCommand.Activate request =
        ActivationBatch.createAll(
                List.of(
                    createTransition(2, 7, 8), createTransition(3, 9), createTransition(5, 7, 8)))
            .getFirst()
            .createRequest(100);

    assertThat(request.epoch()).isEqualTo(5);
    assertThat(request.earlierEpochs()).containsExactly(2L);
    assertThat(request.decidingGroupId()).isEqualTo(7);
    assertThat(request.scopeGroupIds()).containsExactly(7, 8);
  }

  @Test
  void disjointScopesActivateSideBySide() {
    assertThat(listEpochs(createTransition(2, 7), createTransition(3, 8), createTransition(4, 7)))
        .containsExactly(List.of(2L, 4L), List.of(3L));
  }

  @Test
  void noChangeOvertakesOneWithAnOverlappingScope() {
    assertThat(
            listEpochs(
                createTransition(2, 7),
                createTransition(3, 7, 8),
                createTransition(4, 7),
                createTransition(5, 8)))
        .containsExactly(List.of(2L));
  }

  private static List<List<Long>> listEpochs(Transition... committed) {
    return ActivationBatch.createAll(List.of(committed)).stream()
        .map(batch -> batch.transitions().stream().map(Transition::epoch).toList())
        .toList();
  }

  private static Transition createTransition(long epoch, int... groupIds) {
    List<GroupPlan> groups =
        Arrays.stream(groupIds)
            .mapToObj(id -> new GroupPlan(id, "group-" + id, List.of("gateway-0"), 0, 0, List.of()))
            .toList();
    return new Transition(
        "change-" + epoch,
        epoch,
        new Timing(20, 0, 0),
        List.of(),
        groups,
        List.of(),
        0,
        0,
        0,
        List.of(),
        0,
        null);
  }
}
