package io.bumpless.worker.replica;

import java.util.ArrayList;
import java.util.List;

/** The logs that hold the outputs of one replica, which they may share with others. */
public final class ReplicaOutputs {
  private final Replica replica;
  private final OutputLogs workerLogs;
  private final List<OutputLog> logs = new ArrayList<>(2);

  ReplicaOutputs(Replica replica, OutputLogs workerLogs) {
    this.replica = replica;
    this.workerLogs = workerLogs;
  }

  public boolean containsTick(long tick) {
    return logs.stream().anyMatch(log -> log.contains(tick));
  }

  /**
   * Leaves the outputs of a temporary replica to {@code original}, so that no consumer needs the
   * same replay again.
   */
  public void passTo(Replica original) {
    logs.forEach(log -> log.passTo(original));
    logs.clear();
  }

  /**
   * A consumer that lacks earlier outputs learns that it must ask for a replay, also before the
   * replica steps again.
   */
  public void declareEarlierTicksExpired() {
    workerLogs.openLog(List.of(replica), replica.getNextTick(), true).finish();
  }

  /**
   * A shared log also closes because of its other replicas. Without any log up to the next tick, a
   * consumer would wait for ticks that the replica has already stepped.
   */
  void declareLostTicksExpired() {
    long nextTick = replica.getNextTick();
    if (replica.getState() != null
        && nextTick != Replica.UNKNOWN_TICK
        && nextTick > replica.getReplayTick()
        && logs.stream().noneMatch(log -> log.reachesTick(nextTick))) {
      declareEarlierTicksExpired();
    }
  }

  void addLog(OutputLog log) {
    logs.removeIf(OutputLog::isClosed);
    logs.add(log);
  }

  /** Withdraws the outputs, and with them those of the replicas that share a log. */
  void closeLogs() {
    logs.forEach(OutputLog::close);
    logs.clear();
  }

  /** Leaves the logs to the other replicas in them. */
  void leaveLogs() {
    logs.forEach(log -> log.removeReplica(replica));
    logs.clear();
  }
}
