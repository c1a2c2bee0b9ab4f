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
            Replay.selectStreams(
                new int[] {2, 6},
                streamId -> inputsByStream.getOrDefault(streamId, List.of()),
                _ -> false))
        .containsExactly(2, 3, 4, 6);
  }

  @Test
  void includesTheComponentsBetweenARequestedOneAndItsUnavailableProducers() {
    Map<Integer, List<Integer>> inputsByStream =
        Map.of(2, List.of(1), 3, List.of(2, 5), 4, List.of(2, 3));

    assertThat(
            Replay.selectStreams(
                new int[] {4},
                streamId -> inputsByStream.getOrDefault(streamId, List.of()),
                streamId -> streamId == 2 || streamId == 5))
        .containsExactly(2, 3, 4, 5);
  }
}
