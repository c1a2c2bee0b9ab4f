package io.bumpless.worker.rehearsal;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.runtime.Transport;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rehearsed outputs of one epoch and pass, shared between workers. A component is rehearsed on
 * what its new producers compute, because their payloads may differ from the running versions'.
 */
final class RehearsalExchange {
  /**
   * The outputs of one component. The compute executor reads them, and writes those it computes.
   */
  static final class Slot {
    volatile WorkerPeerMessage.@Nullable RehearsedOutputs outputs;

    /** True once a task that is submitted to the executor from now on will find the outputs. */
    private boolean isAvailable;

    private boolean isPublished;
    private final Set<String> waitingWorkers = new TreeSet<>();
  }

  /** Up to this size, outputs use the connection of the frames, which is already open. */
  private static final int MAX_CYCLE_CLASS_BYTES = 32 << 10;

  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  private final ReplicaServices services;
  private final long epoch;
  private final WorkerPeerMessage.RehearsalPass pass;
  private final Int2ObjectHashMap<Slot> slotsByStream = new Int2ObjectHashMap<>();

  RehearsalExchange(ReplicaServices services, long epoch, WorkerPeerMessage.RehearsalPass pass) {
    this.pass = pass;
    this.services = services;
    this.epoch = epoch;
  }

  boolean isScreening() {
    return pass == WorkerPeerMessage.RehearsalPass.SCREENING;
  }

  Slot getSlot(int streamId) {
    return slotsByStream.computeIfAbsent(streamId, _ -> new Slot());
  }

  boolean isAvailable(int streamId) {
    Slot slot = slotsByStream.get(streamId);
    return slot != null && slot.isAvailable;
  }

  /** Declares that the outputs of {@code streamId} will be there. Returns false if repeated. */
  boolean markAvailable(int streamId) {
    Slot slot = getSlot(streamId);
    boolean isNew = !slot.isAvailable;
    slot.isAvailable = true;
    return isNew;
  }

  /** Takes a peer's outputs. Returns false if this worker has others, or will compute them. */
  boolean addOutputs(WorkerPeerMessage.RehearsedOutputs outputs) {
    boolean isNew = markAvailable(outputs.streamId());
    if (isNew) {
      getSlot(outputs.streamId()).outputs = outputs;
    }
    return isNew;
  }

  /** Asks the hosts of the unavailable ones of {@code streamIds} for their outputs. */
  void fetchOutputs(Collection<Integer> streamIds) {
    Map<String, List<Integer>> streamIdsByHost = new TreeMap<>();
    for (Integer streamId : streamIds) {
      if (!isAvailable(streamId)) {
        for (String host : services.hub().getRoute(streamId).publishers()) {
          streamIdsByHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(streamId);
        }
      }
    }
    streamIdsByHost.remove(services.environment().nodeName());
    streamIdsByHost.forEach(
        (host, ids) ->
            services
                .environment()
                .transport()
                .send(host, new WorkerPeerMessage.FetchRehearsal(epoch, pass, ids)));
  }

  void handleFetch(String worker, List<Integer> streamIds) {
    List<WorkerPeerMessage.RehearsedOutputs> known = new ArrayList<>();
    for (int streamId : streamIds) {
      Slot slot = getSlot(streamId);
      if (slot.isPublished) {
        known.add(requireNonNull(slot.outputs));
      } else {
        slot.waitingWorkers.add(worker);
      }
    }
    sendOutputs(worker, known);
  }

  /** Sends the outputs in the slots of {@code streamIds} to the workers that wait for them. */
  void publishOutputs(List<Integer> streamIds) {
    Map<String, List<WorkerPeerMessage.RehearsedOutputs>> outputsByWorker = new TreeMap<>();
    for (int streamId : streamIds) {
      Slot slot = getSlot(streamId);
      WorkerPeerMessage.RehearsedOutputs outputs = slot.outputs;
      if (outputs != null) {
        slot.isPublished = true;
        slot.waitingWorkers.forEach(
            worker -> outputsByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(outputs));
        slot.waitingWorkers.clear();
      }
    }
    outputsByWorker.forEach(this::sendOutputs);
  }

  private void sendOutputs(String worker, List<WorkerPeerMessage.RehearsedOutputs> outputs) {
    long totalBytes =
        outputs.stream().mapToLong(WorkerPeerMessage.RehearsedOutputs::countBytes).sum();
    Transport.TrafficClass trafficClass =
        totalBytes <= MAX_CYCLE_CLASS_BYTES
            ? Transport.TrafficClass.CYCLE
            : Transport.TrafficClass.BULK;
    for (int start = 0, end = 0; start < outputs.size(); start = end) {
      for (long sizeBytes = 0; end < outputs.size() && sizeBytes < MAX_MESSAGE_BYTES; end++) {
        sizeBytes += outputs.get(end).countBytes();
      }
      services
          .environment()
          .transport()
          .send(
              worker,
              trafficClass,
              new WorkerPeerMessage.RehearsalReply(
                  epoch, pass, List.copyOf(outputs.subList(start, end))));
    }
  }
}
