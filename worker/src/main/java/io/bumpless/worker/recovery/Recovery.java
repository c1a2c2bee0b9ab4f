package io.bumpless.worker.recovery;

import io.bumpless.model.Timing;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.worker.replica.RecoveryPath;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.replica.ReplicaState;
import io.bumpless.worker.transfer.PositionQuery;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets states for replicas that have the same peers. There are two paths. With a quorum of running
 * peers, it copies their states. Without, it loads the cut, from which the replicas replay.
 */
final class Recovery {
  /** The time for a request to reach every peer before that steps the common tick. */
  private static final long LEAD_US = 150_000;

  /**
   * Destinations that start together pick the same tick, so a source opens one snapshot for all.
   */
  private static final long ALIGNMENT_US = 200_000;

  private static final int MAX_COPY_ATTEMPT_COUNT = 3;

  private final ReplicaServices services;
  private final List<Replica> replicas;
  private final Consumer<Runnable> betweenTicks;
  private final long minGainTicks;
  private final Runnable onNoNewerState;
  private @Nullable PositionQuery query;
  private @Nullable StateLoad load;
  private int copyAttemptCount;
  private long previousQuorumTick;
  private boolean isEnded;

  /**
   * Replicas that still have states take only ones that are {@code minGainTicks} newer. If there
   * are none, {@code onNoNewerState} runs.
   */
  Recovery(
      ReplicaServices services,
      List<Replica> replicas,
      Consumer<Runnable> betweenTicks,
      long minGainTicks,
      Runnable onNoNewerState) {
    this.services = services;
    this.replicas = replicas;
    this.betweenTicks = betweenTicks;
    this.minGainTicks = minGainTicks;
    this.onNoNewerState = onNoNewerState;
  }

  List<Replica> getReplicas() {
    return replicas;
  }

  boolean isEnded() {
    return isEnded;
  }

  boolean isCopying() {
    return !isEnded && load instanceof PeerLoad;
  }

  void askPeers() {
    load = null;
    query =
        services
            .snapshotClient()
            .queryPositions(
                getRoute(),
                replicas.stream().map(Replica::getStreamId).toList(),
                this::handlePositions);
  }

  void loadCut() {
    replicas.forEach(Replica::awaitCut);
    List<Replica> loadable =
        replicas.stream()
            .filter(replica -> isBeforeCut(replica) && CutLoad.isLoadable(services, replica))
            .toList();
    if (loadable.isEmpty() || isEnded) {
      isEnded = true;
    } else {
      load = new CutLoad(services, loadable, this::end);
    }
  }

  void cancel() {
    isEnded = true;
    if (query != null) {
      query.cancel();
    }
    if (load != null) {
      load.cancel();
    }
  }

  void collectProgress(List<WorkerReport.Transfer> transfers) {
    if (load != null && !isEnded) {
      load.collectProgress(transfers);
    }
  }

  private void handlePositions(PositionQuery positions) {
    long quorumTick = positions.getQuorumTick();
    long ownTick =
        replicas.stream()
            .mapToLong(replica -> replica.getState() == null ? 0 : replica.getNextTick() - 1)
            .min()
            .orElseThrow();
    long cutTick =
        replicas.stream().mapToLong(replica -> replica.getPlan().cutTick()).max().orElseThrow();
    if (copyAttemptCount == MAX_COPY_ATTEMPT_COUNT) {
      replicas.forEach(Replica::recordUnconfirmedCopy);
    }
    if (quorumTick >= Math.max(ownTick + minGainTicks, cutTick)
        && replicas.stream().noneMatch(Replica::mustKeepState)
        && copyAttemptCount++ < MAX_COPY_ATTEMPT_COUNT) {
      load =
          new PeerLoad(
              services,
              replicas,
              getRoute(),
              chooseCommonTick(positions),
              betweenTicks,
              this::handleCopyEnd);
      previousQuorumTick = quorumTick;
    } else if (replicas.stream().anyMatch(Recovery::isBeforeCut)) {
      betweenTicks.accept(this::loadCut);
    } else {
      isEnded = true;
      onNoNewerState.run();
    }
  }

  private long chooseCommonTick(PositionQuery positions) {
    if (positions.getQuorumTick() == previousQuorumTick) {
      // The peers are stalled, and would not reach a later tick.
      return previousQuorumTick;
    }
    Timing timing = services.epochs().getTiming();
    long earliestTick = positions.getNewestTick() + timing.countTicks(LEAD_US * copyAttemptCount);
    return earliestTick
        + Math.floorMod(
            replicas.getFirst().getStreamId() - earliestTick, timing.countTicks(ALIGNMENT_US));
  }

  private void handleCopyEnd(boolean isInstalled) {
    if (isInstalled) {
      services.countPath(RecoveryPath.COPIED_FROM_PEERS);
      replicas.forEach(replica -> replica.getOutputs().declareEarlierTicksExpired());
      end(true);
    } else if (!isEnded) {
      services.countPath(RecoveryPath.COPY_FAILED);
      askPeers();
    }
  }

  private void end(boolean isInstalled) {
    isEnded = true;
    if (isInstalled) {
      replicas.forEach(Replica::reportChange);
    }
  }

  private static boolean isBeforeCut(Replica replica) {
    return replica.getReplicaState() != ReplicaState.RETIRED
        && (replica.getState() == null || replica.getNextTick() <= replica.getPlan().cutTick());
  }

  private StreamRoute getRoute() {
    return services.hub().getRoute(replicas.getFirst().getStreamId());
  }
}
