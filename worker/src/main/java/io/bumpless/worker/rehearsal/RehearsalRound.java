package io.bumpless.worker.rehearsal;

import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rehearsals of one epoch in one region. Each starts once its revision and its inputs are
 * there.
 */
public final class RehearsalRound {
  private final ReplicaServices services;
  private final RehearsalExchange exchange;
  private final long epoch;
  private final Set<Integer> rehearsedStreamIds = new HashSet<>();
  private final Set<Integer> downstreamIds = new HashSet<>();
  private final Runnable onProgress;
  private final Map<Integer, ReplicaRehearsal> rehearsals = new TreeMap<>();
  private final Set<Integer> liveInputIds = new TreeSet<>();
  private @Nullable RecentInputs liveInputs;

  /** {@code onProgress} must cause another call of {@link #advance}. */
  public RehearsalRound(
      ReplicaServices services, RehearsalExchange exchange, long epoch, Runnable onProgress) {
    this.services = services;
    this.exchange = exchange;
    this.onProgress = onProgress;
    this.epoch = epoch;
  }

  /** A repair can add components to this worker while their change prepares. */
  public void addComponents(WorkerAssignment.Preparation preparation) {
    rehearsedStreamIds.addAll(preparation.rehearsedStreamIds());
    downstreamIds.addAll(preparation.downstreamIds());
  }

  public long getEpoch() {
    return epoch;
  }

  public boolean isRehearsed(int streamId) {
    return rehearsedStreamIds.contains(streamId);
  }

  /** Returns null until the rehearsal of that component has started. */
  public @Nullable ReplicaRehearsal findRehearsal(int streamId) {
    return rehearsals.get(streamId);
  }

  /** Starts the rehearsals that can start. The region's {@code replicas} must be between ticks. */
  public void advance(Collection<Replica> replicas) {
    List<Replica> waiting =
        replicas.stream()
            .filter(
                replica ->
                    isRehearsed(replica.getStreamId())
                        && !rehearsals.containsKey(replica.getStreamId()))
            .toList();
    if (waiting.stream().allMatch(replica -> replica.getState() == null)) {
      return;
    }
    long regionTick =
        replicas.stream()
            .filter(replica -> replica.getState() != null)
            .mapToLong(Replica::getNextTick)
            .min()
            .orElseThrow();
    List<Integer> inputIds = waiting.stream().flatMap(this::listLiveInputIds).toList();
    if (liveInputIds.addAll(inputIds) || liveInputs == null) {
      liveInputs = new RecentInputs(services, liveInputIds, regionTick, onProgress);
    }
    for (Replica replica : waiting) {
      if (liveInputs.isComplete() && (replica.isNewestRevisionPrepared() || isSkipped(replica))) {
        startIfInputsExist(replica, liveInputs, regionTick);
      }
    }
  }

  public void cancel() {
    rehearsals.values().forEach(ReplicaRehearsal::cancel);
  }

  /**
   * Returns true for a downstream replica that cannot load, or has yet to reach an earlier change.
   */
  private boolean isSkipped(Replica replica) {
    ReplicaRevision current = replica.getCurrentRevision();
    return downstreamIds.contains(replica.getStreamId())
        && (replica.getNewestRevision().getFailure() != null
            || (current != null && current.getEpoch() < replica.getRevision(epoch - 1).getEpoch()));
  }

  /** Returns the running revision if this epoch keeps its definition, and otherwise null. */
  private @Nullable ReplicaRevision findUnchangedRevision(Replica replica) {
    ReplicaRevision running = replica.getRevision(epoch - 1);
    return running.getEpoch() < epoch
            && Objects.equals(running.getDefinition(), replica.getNewestRevision().getDefinition())
        ? running
        : null;
  }

  private Stream<Integer> listLiveInputIds(Replica replica) {
    ReplicaRevision unchanged = findUnchangedRevision(replica);
    return Stream.concat(
        replica.getNewestRevision().getInputStreamIds().stream()
            .filter(streamId -> !isRehearsed(streamId)),
        unchanged == null ? Stream.empty() : unchanged.getInputStreamIds().stream());
  }

  private void startIfInputsExist(Replica replica, RecentInputs recent, long regionTick) {
    List<Integer> inputIds = replica.getNewestRevision().getInputStreamIds();
    List<List<byte[]>> payloadsByInput = new ArrayList<>();
    List<List<byte[]>> controlPayloadsByInput = new ArrayList<>();
    for (int streamId : inputIds) {
      if (!isRehearsed(streamId)) {
        payloadsByInput.add(recent.getPayloads(streamId));
        controlPayloadsByInput.add(payloadsByInput.getLast());
        continue;
      }
      WorkerPeerMessage.RehearsalOutputs outputs =
          exchange.findOutputs(epoch, streamId, onProgress);
      if (outputs != null) {
        payloadsByInput.add(outputs.payloads());
        controlPayloadsByInput.add(outputs.controlPayloads());
      }
    }
    if (payloadsByInput.size() == inputIds.size()) {
      int streamId = replica.getStreamId();
      ReplicaRevision unchanged = findUnchangedRevision(replica);
      ReplicaRehearsal.Baseline baseline =
          unchanged == null
              ? null
              : new ReplicaRehearsal.Baseline(
                  unchanged.getInputStreamIds().stream().map(recent::getPayloads).toList(),
                  controlPayloadsByInput,
                  downstreamIds.contains(streamId));
      rehearsals.put(
          streamId,
          new ReplicaRehearsal(
              services.environment(),
              replica,
              chooseFirstTick(replica, regionTick),
              payloadsByInput,
              baseline,
              (payloads, controlPayloads) ->
                  exchange.addOutputs(
                      new WorkerPeerMessage.RehearsalOutputs(
                          epoch, streamId, payloads, controlPayloads))));
    }
  }

  private long chooseFirstTick(Replica replica, long regionTick) {
    long tick = replica.getNextTick() == Replica.UNKNOWN_TICK ? regionTick : replica.getNextTick();
    return tick == Replica.UNKNOWN_TICK
        ? services.epochs().getTiming().getTickAt(services.environment().clock().getUnixUs())
        : tick;
  }
}
