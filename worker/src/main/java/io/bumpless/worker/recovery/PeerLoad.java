package io.bumpless.worker.recovery;

import io.bumpless.engine.State;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.replica.RecoveryPath;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Copies the states that a quorum of running peers has after one tick. */
final class PeerLoad extends StateLoad {

  private final long tick;
  private final Consumer<Runnable> betweenTicks;
  private final Map<Replica, State> earlyStates = new LinkedHashMap<>();
  private boolean isLoading;

  /** {@code betweenTicks} runs an action once no replica is in the middle of a tick. */
  PeerLoad(
      ReplicaServices services,
      List<Replica> replicas,
      StreamRoute route,
      long tick,
      Consumer<Runnable> betweenTicks,
      Consumer<Boolean> onEnd) {
    super(services, replicas, Scheduler.Executor.BULK, onEnd);
    this.tick = tick;
    this.betweenTicks = betweenTicks;
    List<Integer> streamIds = replicas.stream().map(Replica::getStreamId).toList();
    startDownload(
        replicas, sink -> services.snapshotClient().downloadLive(route, streamIds, tick, sink));
  }

  /** A lagging replica gives up its own state only now, when a quorum has a newer one. */
  @Override
  void handleOpened() {
    betweenTicks.accept(
        () -> {
          if (!isEnded()) {
            if (replicas.getFirst().getState() != null) {
              services.countPath(RecoveryPath.SKIPPED_AHEAD);
            }
            replicas.forEach(replica -> replica.startLoading(tick + 1));
          }
          isLoading = true;
          earlyStates.forEach(super::addState);
        });
  }

  @Override
  void continueSnapshots(Replica replica, State state) {
    services.writer().continueFromCopy(replica.getPlan(), tick, state);
  }

  @Override
  void addState(Replica replica, State state) {
    if (isLoading) {
      super.addState(replica, state);
    } else {
      earlyStates.put(replica, state);
    }
  }
}
