package io.bumpless.worker.fragment;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.WorkerAssignment.FragmentPlan;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FragmentGroupTest {
  @Test
  void joinsExactlyThePlansThatShareAComponent() {
    FragmentPlan first = new FragmentPlan(0, 2, 0, List.of(1, 2));
    FragmentPlan second = new FragmentPlan(0, 2, 0, List.of(3, 4));
    FragmentPlan unrelated = new FragmentPlan(0, Long.MAX_VALUE, 0, List.of(5));
    FragmentPlan merged = new FragmentPlan(2, Long.MAX_VALUE, 0, List.of(6, 2, 3));

    List<FragmentGroup> groups =
        FragmentGroup.partition(
            List.of(1, 2, 3, 4, 5, 6, 7), List.of(first, second, unrelated, merged));

    assertThat(groups.stream().map(group -> group.streamIds().stream().sorted().toList()))
        .containsExactlyInAnyOrder(List.of(1, 2, 3, 4, 6), List.of(5), List.of(7));
    assertThat(groups.stream().map(group -> Set.copyOf(group.plans())))
        .containsExactlyInAnyOrder(Set.of(first, second, merged), Set.of(unrelated), Set.of());
  }
}
