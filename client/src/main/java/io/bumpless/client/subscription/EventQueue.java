package io.bumpless.client.subscription;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Passes events from the event loop to a reader, within a limit of bytes. Thread-safe. */
final class EventQueue implements SubscriptionRole.Listener {
  static final long DEFAULT_CAPACITY_BYTES = 16 << 20;

  private static final int EVENT_OVERHEAD_BYTES = 256;

  private final long capacityBytes;
  private final Queue<SubscriptionEvent> events = new ArrayDeque<>();
  private long sizeBytes;
  private @Nullable IOException failure;

  EventQueue(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  @Override
  public synchronized boolean offerEvents(List<SubscriptionEvent> added) {
    if (sizeBytes >= capacityBytes) {
      return false;
    }
    for (SubscriptionEvent event : added) {
      events.add(event);
      sizeBytes += getSizeBytes(event);
    }
    notifyAll();
    return true;
  }

  @Override
  public void handleRejection(String reason) {
    fail("the gateways rejected the subscription: " + reason, null);
  }

  /** Makes {@link #pollEvent} throw once the queue is empty. */
  synchronized void fail(String message, @Nullable Throwable cause) {
    failure = new IOException(message, cause);
    notifyAll();
  }

  synchronized Optional<SubscriptionEvent> pollEvent(Duration timeout)
      throws IOException, InterruptedException {
    long endNs = System.nanoTime() + timeout.toNanos();
    while (events.isEmpty()) {
      if (failure != null) {
        throw failure;
      }
      long remainingNs = endNs - System.nanoTime();
      if (remainingNs <= 0) {
        return Optional.empty();
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNs);
    }
    sizeBytes -= getSizeBytes(events.element());
    return Optional.of(events.remove());
  }

  private static int getSizeBytes(SubscriptionEvent event) {
    return EVENT_OVERHEAD_BYTES
        + (event instanceof SubscriptionEvent.Output output ? output.payload().length : 0);
  }
}
