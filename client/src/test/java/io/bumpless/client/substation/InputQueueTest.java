package io.bumpless.client.substation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.runtime.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InputQueueTest implements Clock {
  private static final long DEADLINE_US = 100_000;

  private final List<SensorInput> sentInputs = new ArrayList<>();
  private final InputQueue queue =
      new InputQueue(this, () -> DEADLINE_US, (input, _) -> sentInputs.add(input));
  private long nowNs;

  @Test
  void sendsSmallInputsFirstButKeepsTheOrderOfEachSubstation() {
    SensorInput large = createInput("a", 10_000);
    SensorInput following = createInput("a", 1);
    SensorInput small = createInput("b", 1);

    queue.addInputs(List.of(large, following, small), nowNs);

    assertThat(sentInputs).containsExactly(small, large, following);
  }

  @Test
  void sendsOneSliceInEachTurnAndOverdueInputsAtOnce() {
    queue.addInputs(IntStream.range(0, 60).mapToObj(i -> createInput("s" + i, 65_536)).toList(), 0);
    assertThat(queue.finishTurn()).isTrue();
    assertThat(sentInputs).hasSize(8);
    assertThat(queue.finishTurn()).isTrue();
    assertThat(sentInputs).hasSize(16);

    nowNs = 1000 * (DEADLINE_US + 1);

    assertThat(queue.finishTurn()).isFalse();
    assertThat(sentInputs).hasSize(60);
  }

  @Override
  public long getUnixUs() {
    return nowNs / 1000;
  }

  @Override
  public long getMonotonicNs() {
    return nowNs;
  }

  @Override
  public long getThreadCpuNs() {
    return 0;
  }

  private static SensorInput createInput(String substation, int sizeBytes) {
    return new SensorInput(substation, 1, new byte[sizeBytes]);
  }
}
