package io.bumpless.worker.replica;

import io.bumpless.protocol.WorkerPeerMessage.FetchRehearsal;
import io.bumpless.protocol.WorkerPeerMessage.RehearsalOutputs;
import io.bumpless.runtime.Transport;
import io.bumpless.stream.StreamHub;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The outputs of one epoch's rehearsals, shared between workers. A new version is rehearsed on what
 * its new producers compute, because their payloads may differ from the running versions'.
 */
final class RehearsalRound {
  private final long epoch;
  private final Transport transport;
  private final IntHashSet rehearsedStreamIds = new IntHashSet();
  private final Int2ObjectHashMap<List<byte[]>> outputs = new Int2ObjectHashMap<>();
  private final Map<Integer, Set<Replica>> waitingReplicas = new TreeMap<>();
  private final Map<Integer, Set<String>> waitingWorkers = new TreeMap<>();
  private final StreamHub hub;

  RehearsalRound(long epoch, ReplicaServices services) {
    this.epoch = epoch;
    this.transport = services.environment().transport();
    this.hub = services.hub();
  }

  long getEpoch() {
    return epoch;
  }

  void addRehearsedStreams(int[] streamIds) {
    for (int streamId : streamIds) {
      rehearsedStreamIds.add(streamId);
    }
  }

  boolean isRehearsed(int streamId) {
    return rehearsedStreamIds.contains(streamId);
  }

  /**
   * Returns a producer's outputs, or null; {@code consumer} is then reconciled when they arrive.
   */
  @Nullable List<byte[]> findOutputs(int streamId, Replica consumer) {
    List<byte[]> payloads = outputs.get(streamId);
    if (payloads == null) {
      if (!waitingReplicas.containsKey(streamId)) {
        sendFetch(streamId);
      }
      waitingReplicas.computeIfAbsent(streamId, _ -> new LinkedHashSet<>()).add(consumer);
    }
    return payloads;
  }

  void addOutputs(int streamId, List<byte[]> payloads) {
    outputs.put(streamId, payloads);
    Set<Replica> consumers = waitingReplicas.remove(streamId);
    if (consumers != null) {
      consumers.forEach(Replica::requestReconcile);
    }
    Set<String> workers = waitingWorkers.remove(streamId);
    if (workers != null) {
      workers.forEach(worker -> handleFetch(worker, streamId));
    }
  }

  void handleFetch(String worker, int streamId) {
    List<byte[]> payloads = outputs.get(streamId);
    if (payloads == null) {
      waitingWorkers.computeIfAbsent(streamId, _ -> new TreeSet<>()).add(worker);
    } else {
      transport.send(
          worker, Transport.TrafficClass.BULK, new RehearsalOutputs(epoch, streamId, payloads));
    }
  }

  /** Repeats the requests that have no answer yet. */
  void retry() {
    waitingReplicas.keySet().forEach(this::sendFetch);
  }

  private void sendFetch(int streamId) {
    for (String host : hub.getPublishers(streamId)) {
      transport.send(host, new FetchRehearsal(epoch, streamId));
    }
  }
}
