package io.bumpless.node.raft;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.ReplicatedLog;
import io.bumpless.model.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Passes Ratis's callbacks, in order, to the manager's state machine on its event loop. */
final class StateMachineAdapter extends BaseStateMachine {
  private final ReplicatedLog.StateMachine target;
  private final Executor eventLoop;
  private final Runnable onLeaderEvent;
  private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
  private final CompletableFuture<Void> closeRequest = new CompletableFuture<>();
  private final LeaderLease lease = new LeaderLease();
  private volatile @Nullable RaftStorageDirectory directory;

  StateMachineAdapter(
      ReplicatedLog.StateMachine target, Executor eventLoop, Runnable onLeaderEvent) {
    this.target = target;
    this.eventLoop = eventLoop;
    this.onLeaderEvent = onLeaderEvent;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    directory = storage.getStorageDir();
    snapshots.init(storage);
    reinitialize();
  }

  /** Ratis calls this before it renames a received snapshot, which it has not synced. */
  @Override
  public void pause() {
    try {
      DurableFiles.syncTree(requireNonNull(directory).getTmpDir().toPath());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  /** Ratis calls this before each sync of a segment, and never syncs the segment's name. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      syncLogDirectory();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  void syncLogDirectory() throws IOException {
    DurableFiles.syncPath(requireNonNull(directory).getCurrentDir().toPath());
  }

  /** Returns the server of this state machine. It exists before the Raft port opens. */
  RaftServer.Division getDivision() {
    try {
      return getServer().join().getDivision(RatisSettings.GROUP_ID);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  LeaderLease getLease() {
    return lease;
  }

  RaftState.@Nullable Snapshot readLatestSnapshot() throws IOException {
    return RaftSnapshotFiles.readLatest(requireNonNull(directory).getStateMachineDir().toPath());
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::restoreLatestSnapshot, IOException.class);
  }

  @Override
  public SimpleStateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    byte[] content = entry.getStateMachineLogEntry().getLogData().toByteArray();
    eventLoop.execute(() -> target.applyEntry(entry.getIndex(), content));
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex applied = getLastAppliedTermIndex();
    var capture = CompletableFuture.supplyAsync(target::captureSnapshot, eventLoop);
    CompletableFuture.anyOf(capture, closeRequest).join();
    if (!capture.isDone()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    byte[] state = capture.join().get();
    try {
      RaftSnapshotFiles.writeSnapshot(
          snapshots, new RaftState.Snapshot(applied.getTerm(), applied.getIndex(), state));
    } catch (IOException e) {
      // Ratis would only log it.
      stopNode("cannot write the Raft snapshot", e);
      throw e;
    }
    return applied.getIndex();
  }

  /** Stops waiting for the event loop, which may have failed. Ratis cannot close before that. */
  void cancelSnapshots() {
    closeRequest.complete(null);
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
    eventLoop.execute(onLeaderEvent);
  }

  @Override
  public void notifyLeaderReady() {
    eventLoop.execute(onLeaderEvent);
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    stopNode("cannot write the Raft log", cause);
  }

  void stopNode(String problem, Throwable cause) {
    eventLoop.execute(
        () -> {
          throw new IllegalStateException(problem + ": " + cause, cause);
        });
  }

  private void restoreLatestSnapshot() throws IOException {
    snapshots.loadLatestSnapshot();
    RaftState.Snapshot snapshot = readLatestSnapshot();
    if (snapshot != null) {
      eventLoop.execute(() -> target.restoreSnapshot(snapshot.index(), snapshot.state()));
      setLastAppliedTermIndex(TermIndex.valueOf(snapshot.term(), snapshot.index()));
    }
  }
}
