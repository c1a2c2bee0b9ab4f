package io.bumpless.client.substation;

import io.bumpless.runtime.Clock;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * The inputs that other threads have handed to the event loop. Each turn sends only a slice, so
 * that deadlines are checked and commands are read however many wait. Small inputs overtake the
 * large ones of other substations.
 */
final class InputQueue {
  /** Inputs from this size on are large. */
  static final int LARGE_INPUT_BYTES = 4096;

  private static final int MAX_INPUT_COUNT = 1_000_000;
  private static final int SLICE_BYTES = 512 << 10;

  /** An input takes as long as this many bytes of its payload. */
  private static final int INPUT_OVERHEAD_BYTES = 128;

  /** Takes the inputs that leave the queue. */
  @FunctionalInterface
  interface Sender {
    void sendInput(SensorInput input, long queuedUs);
  }

  private record Entry(SensorInput input, long enqueuedNs) {}

  private final Clock clock;
  private final LongSupplier deadlineUs;
  private final Sender sender;
  private final Queue<Entry> smallInputs = new ArrayDeque<>();
  private final Queue<Entry> largeInputs = new ArrayDeque<>();

  /** Counts the entries of {@link #largeInputs}, so that a substation's inputs keep their order. */
  private final Map<String, Integer> largeCountsBySubstation = new HashMap<>();

  private final AtomicInteger unsentCount = new AtomicInteger();
  private int remainingBytes = SLICE_BYTES;

  InputQueue(Clock clock, LongSupplier deadlineUs, Sender sender) {
    this.clock = clock;
    this.deadlineUs = deadlineUs;
    this.sender = sender;
  }

  int getSize() {
    return smallInputs.size() + largeInputs.size();
  }

  /**
   * Reserves room for {@code count} inputs. Any thread may call it.
   *
   * @throws IllegalStateException if too many would wait
   */
  void reserveRoom(int count) {
    if (unsentCount.addAndGet(count) > MAX_INPUT_COUNT) {
      unsentCount.addAndGet(-count);
      throw new IllegalStateException(
          "more than %d inputs would wait for the client's event loop; a listener blocks it, or the client is overloaded"
              .formatted(MAX_INPUT_COUNT));
    }
  }

  /** Takes inputs for which room was reserved at {@code enqueuedNs}. */
  void addInputs(List<SensorInput> inputs, long enqueuedNs) {
    for (SensorInput input : inputs) {
      if (input.payload().length >= LARGE_INPUT_BYTES
          || (!largeInputs.isEmpty() && largeCountsBySubstation.containsKey(input.substation()))) {
        largeInputs.add(new Entry(input, enqueuedNs));
        largeCountsBySubstation.merge(input.substation(), 1, Integer::sum);
      } else {
        smallInputs.add(new Entry(input, enqueuedNs));
      }
    }
    sendSlice();
  }

  /** Sends the rest of this turn's slice. Returns true if inputs remain. */
  boolean finishTurn() {
    sendSlice();
    remainingBytes = SLICE_BYTES;
    return getSize() > 0;
  }

  private void sendSlice() {
    if (getSize() == 0) {
      return;
    }
    long nowNs = clock.getMonotonicNs();
    while (isDue(smallInputs, nowNs)) {
      sendInput(smallInputs.remove(), nowNs);
    }
    while (isDue(largeInputs, nowNs)) {
      Entry entry = largeInputs.remove();
      largeCountsBySubstation.compute(
          entry.input().substation(), (_, count) -> count == null || count == 1 ? null : count - 1);
      sendInput(entry, nowNs);
    }
  }

  /** An overdue input is not transmitted, and must be reported at once. */
  private boolean isDue(Queue<Entry> queue, long nowNs) {
    return !queue.isEmpty()
        && (remainingBytes > 0 || getQueuedUs(queue.element(), nowNs) > deadlineUs.getAsLong());
  }

  private void sendInput(Entry entry, long nowNs) {
    unsentCount.decrementAndGet();
    remainingBytes =
        Math.max(0, remainingBytes - INPUT_OVERHEAD_BYTES - entry.input().payload().length);
    sender.sendInput(entry.input(), getQueuedUs(entry, nowNs));
  }

  private static long getQueuedUs(Entry entry, long nowNs) {
    return TimeUnit.NANOSECONDS.toMicros(nowNs - entry.enqueuedNs());
  }
}
