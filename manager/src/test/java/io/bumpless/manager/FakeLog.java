package io.bumpless.manager;

import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A log that outlives its managers. Each new manager starts from a snapshot of the previous one.
 */
final class FakeLog implements ReplicatedLog {
  private static final long COMMIT_DELAY_NS = 2_000_000;

  final List<byte[]> entries = new ArrayList<>();
  Predicate<LogEntry> isLost = _ -> false;
  UnaryOperator<byte[]> entryRewriter = entry -> entry;
  boolean hasLeaderLease = true;

  private Environment environment;
  private StateMachine stateMachine;
  private long term;

  FakeLog attachTo(Environment newEnvironment) {
    environment = newEnvironment;
    return this;
  }

  @Override
  public void start(StateMachine successor) {
    if (stateMachine != null) {
      successor.restoreSnapshot(entries.size(), stateMachine.captureSnapshot().get());
    }
    stateMachine = successor;
    successor.changeLeader(environment.nodeName(), ++term);
  }

  @Override
  public void propose(byte[] proposed) {
    byte[] entry = entryRewriter.apply(proposed);
    if (!isLost.test(VersionedCodec.ENTRY.decode(entry))) {
      environment
          .scheduler()
          .schedule(
              COMMIT_DELAY_NS,
              () -> {
                entries.add(entry);
                stateMachine.applyEntry(entries.size(), entry);
              });
    }
  }

  @Override
  public List<String> getActiveVoters() {
    return List.of(environment.nodeName());
  }

  @Override
  public boolean hasLeaderLease() {
    return hasLeaderLease;
  }

  ClusterState.Snapshot readState() {
    return VersionedCodec.SNAPSHOT.decode(stateMachine.captureSnapshot().get());
  }
}
