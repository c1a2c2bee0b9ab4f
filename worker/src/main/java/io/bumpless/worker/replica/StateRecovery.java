package io.bumpless.worker.replica;

import io.bumpless.engine.State;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.stream.Subscription;
import io.bumpless.worker.snapshot.SnapshotFinder.Result;
import io.bumpless.worker.snapshot.SnapshotFinder.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a replica a state from which it can step. One mechanism serves a new component, a move, a
 * repair, a restart, a replica that fell behind or diverged, and a replay for a consumer: find a
 * snapshot, load it, and step the inputs after it.
 */
final class StateRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateRecovery.class);

  /** Sweeps without progress after which an expired input is taken as final. */
  private static final int STALL_SWEEPS = 2;

  /** A replay stalls producers, so a silent peer first gets the time that reconnecting takes. */
  private static final int SILENT_PEER_SWEEPS = 25;

  /** Sweeps for which a lagging peer that has its inputs may catch up alone. */
  private static final int LAGGING_PEER_SWEEPS = 300;

  /** A smaller lag is cheap to compute twice. */
  private static final int MIN_PEER_LAG_TICKS = 20;

  private static final int LAGGING_PEER_POLL_SWEEPS = 5;

  private final Replica replica;
  private final ReplicaServices services;
  private boolean isBusy;
  private boolean isCancelled;
  private @Nullable StateLoad load;

  /** The first tick stepped from the current state. */
  private long startTick;

  /** Before this tick the replica recomputes outputs for a consumer, so it must not skip ahead. */
  private long replayEndTick;

  /** The last disputed tick. Until it is computed again, no later snapshot can be trusted. */
  private long lastDisputedTick;

  private long tickAtLastSweep;
  private int stalledSweepCount;
  private int searchDelaySweeps;

  StateRecovery(Replica replica, ReplicaServices services) {
    this.replica = replica;
    this.services = services;
  }

  /** Starts to get a state if the replica has none and still has ticks to run. */
  void startIfNeeded() {
    if (isBusy || searchDelaySweeps > 0 || replica.getState() != null || replica.isFinished()) {
      return;
    }
    if (replica.getFirstTick() == Epoch.NOT_ACTIVATED) {
      createInitialState();
    } else if (!skipToRemoval()) {
      replayEndTick = 0;
      searchSnapshots(getHolders(), getOldestUsefulTick(), Long.MAX_VALUE, this::loadFirstState);
    }
  }

  /** Recovers a replica whose next inputs have expired at their publishers. */
  void sweep() {
    searchDelaySweeps = Math.max(0, searchDelaySweeps - 1);
    startIfNeeded();
    long nextTick = replica.getNextTick();
    stalledSweepCount = nextTick == tickAtLastSweep ? stalledSweepCount + 1 : 0;
    tickAtLastSweep = nextTick;
    if (stalledSweepCount > 0 && !replica.getCheckpoints().isCutKnown()) {
      findExpiredInputs().forEach(input -> replica.getCheckpoints().inferCut(input.getCutTick()));
    }
    boolean isReplaying = isReplaying();
    if (isBusy
        || (!isReplaying && stalledSweepCount < STALL_SWEEPS)
        || findExpiredInputs().isEmpty()) {
      return;
    }
    if (isReplaying) {
      requestReplay(false);
    } else if (nextTick <= lastDisputedTick && getOldestUsefulTick() < lastDisputedTick) {
      loadCutSnapshot();
    } else if (searchDelaySweeps == 0 && !skipToRemoval()) {
      searchSnapshots(
          getHolders(),
          Math.max(nextTick - 1, getOldestUsefulTick()),
          Long.MAX_VALUE,
          this::skipOrRequestReplay);
    }
  }

  /**
   * Goes back to a snapshot before {@code tick}, to recompute outputs that a consumer lacks. It
   * does not wait to learn the cut, because after a total outage no manager may be running.
   */
  void rewind(long tick) {
    long retainedTick = replica.getOutput().getFirstTick();
    if (!isBusy && tick < retainedTick && tick > getOldestUsefulTick()) {
      LOGGER.info(
          "Rewinding for a consumer: streamId={} tick={}", replica.getPlan().streamId(), tick);
      replayEndTick = Math.max(retainedTick, services.hub().getNewestTick());
      replica.getOutput().pinUntilCut(replayEndTick);
      findSnapshot(getHolders(), getOldestUsefulTick(), tick - 1, this::recreateInitialState);
    }
  }

  /** Replaces the state with a peer's, because the output at {@code tick} was wrong. */
  void replaceDivergedState(long tick) {
    if (!isBusy && replica.getState() != null && tick >= startTick) {
      LOGGER.warn(
          "Replacing a diverged replica: streamId={} tick={}", replica.getPlan().streamId(), tick);
      replica.getCheckpoints().deleteAfterCut();
      List<String> peers = new ArrayList<>(replica.getPlan().hosts());
      peers.remove(services.environment().nodeName());
      findSnapshot(peers, tick, Long.MAX_VALUE, () -> {});
    }
  }

  /**
   * Computes {@code disputedTick} again from the last cut, whose outputs have passed the vote.
   * Either replica may be the wrong one, so neither takes the other's state or deletes a snapshot.
   */
  void recomputeFromCut(long disputedTick) {
    long nextTick = replica.getNextTick();
    long cutTick = getOldestUsefulTick();
    if (!isBusy
        && replica.getCheckpoints().isCutKnown()
        && cutTick < disputedTick
        && disputedTick < nextTick
        && nextTick != Replica.UNKNOWN_TICK) {
      LOGGER.warn(
          "Recomputing a disputed output: streamId={} tick={}",
          replica.getPlan().streamId(),
          disputedTick);
      replayEndTick = Math.max(replayEndTick, nextTick);
      replica.getCheckpoints().rewriteBefore(nextTick);
      lastDisputedTick = disputedTick;
      loadCutSnapshot();
    }
  }

  /** Returns true while the replica recomputes outputs, for a consumer or after a dispute. */
  boolean isReplaying() {
    long nextTick = replica.getNextTick();
    return nextTick < replayEndTick && nextTick > replica.getCheckpoints().getCutTick();
  }

  boolean hasExpiredInputs() {
    return !findExpiredInputs().isEmpty();
  }

  long getLastDisputedTick() {
    return lastDisputedTick;
  }

  WorkerReport.@Nullable Transfer getProgress() {
    return load == null ? null : load.getProgress();
  }

  void cancel() {
    isCancelled = true;
    if (load != null) {
      load.cancel();
    }
  }

  private void loadCutSnapshot() {
    long cutTick = getOldestUsefulTick();
    findSnapshot(getHolders(), cutTick, cutTick, this::recreateInitialState);
  }

  private void findSnapshot(
      List<String> workers, long minimumTick, long maximumTick, Runnable onNoSnapshot) {
    searchSnapshots(
        workers,
        minimumTick,
        maximumTick,
        result -> result.source().ifPresentOrElse(this::download, onNoSnapshot));
  }

  private void searchSnapshots(
      List<String> workers, long minimumTick, long maximumTick, Consumer<Result> onResult) {
    isBusy = true;
    services
        .snapshots()
        .getFinder()
        .find(
            replica.getPlan().streamId(),
            workers,
            minimumTick,
            maximumTick,
            offer ->
                maximumTick != Long.MAX_VALUE
                    || (offer.isLive() && !services.stepScheduler().isOverdue(offer.tick())),
            result -> {
              isBusy = false;
              if (!isCancelled) {
                onResult.accept(result);
              }
            });
  }

  private void download(Source source) {
    // Other hosts have passed a lagging replica's next ticks, and a rewind needs no later tick.
    boolean isUpToDate = !services.stepScheduler().isOverdue(source.offer().tick());
    if (!source.offer().isLive()) {
      // No peer is ahead of this snapshot, so consumers can get the outputs after it only here.
      replica.getOutput().pinUntilCut(source.offer().tick() + 1);
    }
    startLoad(source.offer().tick() + 1, nextTick -> nextTick > getOldestSteppableTick())
        .download(
            source,
            isUpToDate ? replica.getPlan().hosts() : List.of(),
            replica.getPlan().isVoted());
  }

  /** Falls back to the initial state, which is the snapshot of a component younger than the cut. */
  private void recreateInitialState() {
    if (hasCreationRevision() && replica.isUncut()) {
      createInitialState();
    }
  }

  private void createInitialState() {
    ReplicaRevision first = replica.getRevisions().getFirst();
    if (first.getFailure() == null) {
      // A newer assignment can retire the creation revision while its state is being built.
      startLoad(first.getActivationTick(), _ -> first == replica.getRevisions().getFirst())
          .initialize(first);
    }
  }

  /** {@code isUsable} checks the loaded state's next tick against the revisions at completion. */
  private StateLoad startLoad(long expectedTick, LongPredicate isUsable) {
    isBusy = true;
    replica.discardState(expectedTick);
    load =
        new StateLoad(
            replica.getPlan().streamId(),
            services,
            (state, nextTick) -> finishLoad(state, nextTick, isUsable.test(nextTick)));
    return load;
  }

  private void finishLoad(@Nullable State state, long nextTick, boolean isUsable) {
    isBusy = false;
    load = null;
    if (state != null && isUsable) {
      // An initial state that is built before its activation steps every tick of the component.
      startTick = nextTick == Replica.UNKNOWN_TICK ? 0 : nextTick;
      replica.installState(state, nextTick);
    } else if (state != null) {
      state.close();
    }
    replica.requestReconcile();
  }

  /**
   * Stops a removed component's replica where it is. A consumer that lacks its outputs rewinds it.
   */
  private boolean skipToRemoval() {
    boolean isRemoved = replica.getRemovalTick() != Epoch.NOT_ACTIVATED;
    if (isRemoved) {
      replica.discardState(replica.getRemovalTick());
    }
    return isRemoved;
  }

  /**
   * Returns true if a running peer should catch up alone, because a copy would repeat its work.
   * Only a replica whose inputs have not expired offers its live state.
   */
  private boolean awaitLaggingPeer(Result result) {
    boolean isAwaited =
        stalledSweepCount < LAGGING_PEER_SWEEPS
            && !mayBlockOtherReaders()
            && result
                .source()
                .map(Source::offer)
                .filter(
                    offer ->
                        offer.isLive()
                            && services
                                .stepScheduler()
                                .isOverdue(offer.tick() + MIN_PEER_LAG_TICKS))
                .isPresent();
    searchDelaySweeps = isAwaited ? LAGGING_PEER_POLL_SWEEPS : 0;
    return isAwaited;
  }

  /**
   * Returns true if this replica may hold a shared subscription at a gap that another reader has
   * passed. Waiting could then deadlock, because the lagging peer may depend on that reader.
   */
  private boolean mayBlockOtherReaders() {
    return replica.getNextTick() != Replica.UNKNOWN_TICK
        && replica.getRevisions().stream()
            .map(ReplicaRevision::getInputs)
            .filter(Objects::nonNull)
            .flatMap(inputs -> inputs.getSubscriptions().stream())
            .anyMatch(Subscription::hasReaderAfterGap);
  }

  private void loadFirstState(Result result) {
    if (!awaitLaggingPeer(result)) {
      result.source().ifPresentOrElse(this::download, this::recreateInitialState);
    }
  }

  private void skipOrRequestReplay(Result result) {
    Source source = result.source().orElse(null);
    if (awaitLaggingPeer(result)) {
      return;
    }
    if (source != null && source.offer().tick() >= replica.getNextTick()) {
      download(source);
    } else if (!result.hasSilentWorkers() || stalledSweepCount >= SILENT_PEER_SWEEPS) {
      requestReplay(result.hasSilentWorkers());
    }
  }

  private void requestReplay(boolean presumesPeerDead) {
    findExpiredInputs().forEach(input -> input.requestReplay(presumesPeerDead));
  }

  private List<Subscription> findExpiredInputs() {
    ReplicaRevision revision = replica.getCurrentRevision();
    RevisionInputs inputs = revision == null ? null : revision.getInputs();
    return inputs == null
        ? List.of()
        : inputs.getSubscriptions().stream()
            .filter(input -> input.isExpired(replica.getNextTick()))
            .toList();
  }

  private long getOldestUsefulTick() {
    return Math.max(replica.getCheckpoints().getCutTick(), getOldestSteppableTick());
  }

  /**
   * Returns the tick of the oldest state on which the known revisions can run. The state just
   * before the first of them has the format of a retired revision, unless it is the initial state.
   */
  private long getOldestSteppableTick() {
    return replica.getFirstTick() - (hasCreationRevision() ? 1 : 0);
  }

  private boolean hasCreationRevision() {
    return replica.getRevisions().getFirst().getEpoch() == replica.getPlan().creationEpoch();
  }

  private List<String> getHolders() {
    List<String> holders = new ArrayList<>(replica.getPlan().hosts());
    holders.addAll(replica.getPlan().archives());
    return holders;
  }
}
