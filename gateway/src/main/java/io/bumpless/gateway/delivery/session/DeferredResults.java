package io.bumpless.gateway.delivery.session;

import io.bumpless.protocol.SubstationReply;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Holds the results of a tick that do not fit into a connection's queue, and sends them as the
 * client reads. A client that does not read loses them, and asks the result log later.
 */
final class DeferredResults {
  /** For all clients together. */
  private static final long MAX_SIZE_BYTES = 64 << 20;

  private static final long POLL_INTERVAL_NS = 1_000_000;
  private static final int MAX_IDLE_POLL_COUNT = 1_000;

  private static final class ClientQueue {
    final Deque<SubstationReply.Results> batches = new ArrayDeque<>();
    int idlePollCount;
  }

  private final Transport transport;
  private final Scheduler scheduler;
  private final Map<String, ClientQueue> queuesByClient = new LinkedHashMap<>();
  private long sizeBytes;

  DeferredResults(Transport transport, Scheduler scheduler) {
    this.transport = transport;
    this.scheduler = scheduler;
  }

  boolean hasBatches(String client) {
    return queuesByClient.containsKey(client);
  }

  void addBatch(String client, SubstationReply.Results results) {
    if (sizeBytes + results.batch().length > MAX_SIZE_BYTES) {
      return;
    }
    if (queuesByClient.isEmpty()) {
      scheduler.schedule(POLL_INTERVAL_NS, this::pollQueues);
    }
    sizeBytes += results.batch().length;
    queuesByClient.computeIfAbsent(client, _ -> new ClientQueue()).batches.add(results);
  }

  private void pollQueues() {
    queuesByClient.forEach(this::drainQueue);
    queuesByClient.values().removeIf(queue -> queue.batches.isEmpty());
    if (!queuesByClient.isEmpty()) {
      scheduler.schedule(POLL_INTERVAL_NS, this::pollQueues);
    }
  }

  private void drainQueue(String client, ClientQueue queue) {
    boolean isAbandoned = ++queue.idlePollCount > MAX_IDLE_POLL_COUNT;
    while (!queue.batches.isEmpty()
        && (isAbandoned || transport.isWritable(client, Transport.TrafficClass.CYCLE))) {
      SubstationReply.Results results = queue.batches.remove();
      sizeBytes -= results.batch().length;
      if (!isAbandoned) {
        queue.idlePollCount = 0;
        transport.send(client, results);
      }
    }
  }
}
