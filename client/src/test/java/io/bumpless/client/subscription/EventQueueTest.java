package io.bumpless.client.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventQueueTest {
  private static final SubscriptionEvent LARGE_OUTPUT =
      new SubscriptionEvent.Output("relay", 1, 0, 1, false, "", new byte[600]);

  private final EventQueue queue = new EventQueue(1000);

  @Test
  void refusesEventsUntilTheReaderHasMadeRoom() throws Exception {
    assertThat(queue.offerEvents(List.of(LARGE_OUTPUT))).isTrue();
    assertThat(queue.offerEvents(List.of(LARGE_OUTPUT))).isTrue();
    assertThat(queue.offerEvents(List.of(LARGE_OUTPUT))).isFalse();

    assertThat(queue.pollEvent(Duration.ZERO)).contains(LARGE_OUTPUT);
    assertThat(queue.offerEvents(List.of(LARGE_OUTPUT))).isTrue();
  }

  @Test
  void throwsARejectionAfterTheQueuedEvents() throws Exception {
    assertThat(queue.pollEvent(Duration.ZERO)).isEmpty();
    queue.offerEvents(List.of(LARGE_OUTPUT));
    queue.handleRejection("not authorized");

    assertThat(queue.pollEvent(Duration.ZERO)).contains(LARGE_OUTPUT);
    assertThatThrownBy(() -> queue.pollEvent(Duration.ZERO)).hasMessageContaining("not authorized");
  }
}
