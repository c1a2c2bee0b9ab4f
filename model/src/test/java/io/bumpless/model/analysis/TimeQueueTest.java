package io.bumpless.model.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TimeQueueTest {
  @Test
  void removesByTimeAndThenByInsertion() {
    TimeQueue<String> queue = new TimeQueue<>();
    queue.add(20, "third");
    queue.add(10, "first");
    queue.add(20, "fourth");

    assertThat(queue.removeFirst()).isEqualTo("first");
    assertThat(queue.getFirstTimeUs()).isEqualTo(20);
    queue.add(10, "second");

    assertThat(List.of(queue.removeFirst(), queue.removeFirst(), queue.removeFirst()))
        .containsExactly("second", "third", "fourth");
    assertThat(queue.isEmpty()).isTrue();
    assertThat(queue.getFirstTimeUs()).isEqualTo(Long.MAX_VALUE);
  }
}
