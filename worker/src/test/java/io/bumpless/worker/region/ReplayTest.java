package io.bumpless.worker.region;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplayTest {
  @Test
  void includesTheComponentsBetweenTheRequestedOnesButNoOthers() {
    Map<Integer, List<Integer>> inputsByStream =
        Map.of(
            2,
            List.of(1),
            4,
            List.of(2),
            3,
            List.of(4),
            5,
            List.of(1),
            6,
            List.of(3, 5),
            7,
            List.of(6));

    assertThat(
            Replay.addIntermediates(
                new int[] {2, 6}, streamId -> inputsByStream.getOrDefault(streamId, List.of())))
        .containsExactly(2, 3, 4, 6);
  }
}
