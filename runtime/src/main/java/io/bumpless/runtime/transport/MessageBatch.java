package io.bumpless.runtime.transport;

import io.bumpless.protocol.Message;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** Passes messages from one event loop to another, with one task and one wakeup for many. */
final class MessageBatch {
  /** The receiving loop starts on the first messages of a burst while the others are added. */
  private static final int MAX_BATCH_COUNT = 64;

  private record Item(Connection connection, Message message) {}

  private final EventLoop receiver;
  private final BiConsumer<Connection, Message> handler;
  private final Runnable onBatchEnd;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private List<Item> items = new ArrayList<>();

  /** {@code handler} and {@code onBatchEnd} run on {@code receiver}. */
  MessageBatch(EventLoop receiver, BiConsumer<Connection, Message> handler, Runnable onBatchEnd) {
    this.receiver = receiver;
    this.handler = handler;
    this.onBatchEnd = onBatchEnd;
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  /** Returns the count of flushed messages that are not handled yet. Any thread may call it. */
  int getPendingCount() {
    return pendingCount.get();
  }

  void addMessage(Connection connection, Message message) {
    items.add(new Item(connection, message));
    if (items.size() == MAX_BATCH_COUNT) {
      flush();
    }
  }

  void flush() {
    if (items.isEmpty()) {
      return;
    }
    List<Item> batch = items;
    items = new ArrayList<>();
    if (!receiver.isShuttingDown()) {
      pendingCount.addAndGet(batch.size());
      receiver.execute(() -> handleBatch(batch));
    }
  }

  private void handleBatch(List<Item> batch) {
    for (Item item : batch) {
      handler.accept(item.connection(), item.message());
    }
    onBatchEnd.run();
    pendingCount.addAndGet(-batch.size());
  }
}
