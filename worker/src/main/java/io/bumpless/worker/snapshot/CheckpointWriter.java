package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.State;
import io.bumpless.model.analysis.RecoveryModel;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment.CheckpointSchedule;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.scheduling.Pacer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Writes snapshots of running replicas to disk. Small ones share a file, and so one fsync. Those of
 * a large state form a {@link SnapshotChain}.
 */
public final class CheckpointWriter {
  /** Learns of a state that differs from what its steps have written. */
  public interface CorruptionListener {
    void handleCorruptState(int streamId, long tick);
  }

  /** Long enough for the replicas of one worker to reach the same tick. */
  private static final long COLLECTION_DELAY_NS = 70_000_000;

  /** With hundreds of regions, one is due at every tick, and each file costs several fsyncs. */
  private static final long SHARED_FILE_INTERVAL_NS = 1_000_000_000;

  private static final long SHARED_FILE_BURST_NS = 10 * SHARED_FILE_INTERVAL_NS;
  private static final long MAX_SHARED_SNAPSHOT_BYTES = 4 << 20;

  /**
   * For all snapshots of a worker that a cut or a change waits for. At twice this rate, the workers
   * of one machine saturated its disk, and delayed the gateways' fsyncs.
   */
  private static final long FOREGROUND_BYTES_PER_SECOND = 128 << 20;

  /** Per component, because each unwritten snapshot retains the data that later steps overwrite. */
  private static final int MAX_PENDING_SNAPSHOTS = 4;

  /**
   * While no cut completes, each snapshot beyond these doubles the interval, which bounds disk use.
   */
  private static final int MAX_REGULAR_SNAPSHOTS = 4;

  private final Environment environment;
  private final CheckpointStore store;
  private final IncrementalPolicy policy;
  private final PendingSnapshots pending = new PendingSnapshots();
  private final FileJob.Starter starter;
  private final SnapshotChain.Context chainContext;
  private final Map<Integer, SnapshotChain> chainsByStream = new TreeMap<>();
  private final List<ReadableSnapshot> collected = new ArrayList<>();

  /** The time at which a token bucket allows the newest shared file. */
  private long sharedFileNs = Long.MIN_VALUE;

  public CheckpointWriter(
      Environment environment, CheckpointStore store, Pacer pacer, IncrementalPolicy policy) {
    this.environment = environment;
    this.store = store;
    this.policy = policy;
    starter =
        new FileJob.Starter(
            environment, pacer, new WriteThrottle(environment, FOREGROUND_BYTES_PER_SECOND));
    chainContext =
        new SnapshotChain.Context(
            environment,
            store,
            pending,
            starter,
            new Compactor(environment, store, pacer, policy.maxDeltaCount()));
  }

  public void setCorruptionListener(CorruptionListener listener) {
    chainContext.compactor().setCorruptionListener(listener);
  }

  /** Returns true if the scheduled snapshots of {@code state} are deltas. */
  public boolean isIncremental(ComponentPlan plan, State state) {
    // The archive of a single replica copies whole snapshots, and no peer confirms a derived
    // digest.
    return state.getSizeBytes() >= policy.minStateBytes()
        && plan.hosts().size() > 1
        && plan.snapshotSource() == null;
  }

  /**
   * Writes {@code state}, which is that after a tick of {@code schedule}, unless that snapshot
   * exists already, or would let writes, files or unwritten snapshots accumulate.
   */
  public void writeScheduled(
      ComponentPlan plan, long tick, State state, CheckpointSchedule schedule) {
    int streamId = plan.streamId();
    boolean isIncremental = isIncremental(plan, state);
    // Replicas that skip different counts of ticks still share those of the longer interval.
    long intervalCount = Long.lowestOneBit(tick / schedule.intervalTicks());
    if (hasSnapshot(streamId, tick)
        || pending.countSnapshots(streamId) >= MAX_PENDING_SNAPSHOTS
        || Long.numberOfTrailingZeros(intervalCount)
            < store.getTicks(streamId).size() - MAX_REGULAR_SNAPSHOTS
        || intervalCount
            < RecoveryModel.countIntervals(
                isIncremental ? estimateDeltaBytes(streamId, state) : state.getSizeBytes(),
                schedule.intervalUs())) {
      return;
    }
    if (isIncremental) {
      CheckpointArchive archive = store.getArchive();
      boolean isArchived =
          archive.isArchivedTick(tick) && !archive.isArchivedTick(tick - schedule.intervalTicks());
      getOrStartChain(streamId, state).addSnapshot(tick, isArchived);
    } else {
      endChain(streamId);
      write(new LiveSnapshot(streamId, tick, state.openSnapshot()));
    }
  }

  /** Lets the next snapshot of {@code state} build on the stored one that it was loaded from. */
  public void continueFromStored(
      ComponentPlan plan, TransferMessage.Selector snapshot, State state) {
    if (isIncremental(plan, state)
        && snapshot.streamId() == plan.streamId()
        && snapshot.digest() != null) {
      SnapshotNode node = store.findSnapshotNode(snapshot);
      if (node != null) {
        getOrStartChain(plan.streamId(), state).adoptSnapshot(node);
      }
    }
  }

  /**
   * Stores a large state that was copied after {@code tick}, so that this disk holds the following
   * cuts.
   */
  public void continueFromCopy(ComponentPlan plan, long tick, State state) {
    if (isIncremental(plan, state) && !hasSnapshot(plan.streamId(), tick)) {
      getOrStartChain(plan.streamId(), state).addSnapshot(tick, false);
    }
  }

  /** Lets the store delete the snapshots that were kept as the parents of discarded states. */
  public void endUnusedChains() {
    for (int streamId : List.copyOf(chainsByStream.keySet())) {
      if (requireNonNull(chainsByStream.get(streamId)).getState().isClosed()) {
        endChain(streamId);
      }
    }
  }

  /** Returns true if the snapshot is stored or being written. */
  public boolean hasSnapshot(int streamId, long tick) {
    return store.getTicks(streamId).contains(tick) || isPending(streamId, tick);
  }

  public boolean isPending(int streamId, long tick) {
    return pending.containsTick(streamId, tick);
  }

  /** Keeps the component's unfinished snapshots out of the store. */
  public void discardPendingSnapshots(int streamId) {
    pending.discardSnapshots(streamId);
    endChain(streamId);
  }

  /** Writes all of {@code snapshot}, closes it, and adds it to the store. */
  public void write(ReadableSnapshot snapshot) {
    pending.addSnapshot(snapshot);
    if (snapshot.getSizeBytes() > MAX_SHARED_SNAPSHOT_BYTES) {
      writeFile(List.of(snapshot));
      return;
    }
    if (collected.isEmpty()) {
      long nowNs = environment.clock().getMonotonicNs();
      sharedFileNs = Math.max(nowNs - SHARED_FILE_BURST_NS, sharedFileNs + SHARED_FILE_INTERVAL_NS);
      long delayNs = Math.max(COLLECTION_DELAY_NS, sharedFileNs - nowNs);
      environment.scheduler().schedule(delayNs, this::writeCollected);
    }
    collected.add(snapshot);
  }

  /** A new chain starts at once, whatever that costs. One whose log has overflowed must wait. */
  private long estimateDeltaBytes(int streamId, State state) {
    SnapshotChain chain = chainsByStream.get(streamId);
    return chain == null || !chain.getState().equals(state)
        ? 0
        : state.getWriteLogBytes().orElse(state.getSizeBytes());
  }

  private SnapshotChain getOrStartChain(int streamId, State state) {
    SnapshotChain chain = chainsByStream.get(streamId);
    if (chain == null || !chain.getState().equals(state)) {
      endChain(streamId);
      chain = new SnapshotChain(chainContext, streamId, state);
      chainsByStream.put(streamId, chain);
    }
    return chain;
  }

  private void endChain(int streamId) {
    SnapshotChain chain = chainsByStream.isEmpty() ? null : chainsByStream.remove(streamId);
    if (chain != null) {
      chain.end();
    }
  }

  private void writeCollected() {
    // A discarded snapshot must not share a file, and so a tombstone, with its recomputed
    // successor.
    List<ReadableSnapshot> snapshots = new ArrayList<>();
    for (ReadableSnapshot snapshot : collected) {
      if (pending.containsSnapshot(snapshot)) {
        snapshots.add(snapshot);
      } else {
        environment.scheduler().execute(Scheduler.Executor.DISK, snapshot::close, () -> {});
      }
    }
    collected.clear();
    if (!snapshots.isEmpty()) {
      writeFile(snapshots);
    }
  }

  private void writeFile(List<ReadableSnapshot> snapshots) {
    starter.startJob(
        new WholeContent(snapshots),
        () -> snapshots.stream().anyMatch(pending::containsSnapshot),
        index -> {
          if (index != null) {
            store.addFile(index, position -> pending.removeSnapshot(snapshots.get(position)));
          }
        });
  }
}
