package io.bumpless.node.raft;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.ReplicatedLog;
import io.bumpless.manager.state.LogLineage;
import io.bumpless.protocol.LogMarkers;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.host.DataDirectoryOwner;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares a manager's directory for Ratis: reads it, runs a {@link RaftVoterRecovery}, checks that
 * the logs are of one cluster, and stores the result. Confined to the event loop.
 */
final class RaftStartup {
  private static final Logger LOG = LoggerFactory.getLogger(RaftStartup.class);
  private static final long CONFLICT_RETRY_NS = TimeUnit.SECONDS.toNanos(3);

  private final Environment environment;
  private final RaftDirectory directory;
  private final List<String> peers;
  private final BooleanSupplier hasNamedAuthority;
  private final Consumer<RaftSource> onSource;
  private final Runnable onRecovered;
  private ReplicatedLog.@Nullable StateMachine stateMachine;
  private @Nullable RaftVoterRecovery recovery;

  /** Why nobody can vouch for the disk now, or null. */
  private @Nullable String diskDefect = "it is still reading its log";

  /** The markers of the log on disk, which Ratis may not have applied yet. */
  private LogMarkers storedMarkers = LogMarkers.EMPTY;

  /**
   * Reads nothing before {@link #readDisk}.
   *
   * @param hasNamedAuthority true if the cluster's data directories have always named their
   *     authority
   * @param onSource takes the state with which to answer recovering peers, whenever that changes
   * @param onRecovered runs once Ratis may start on {@code directory}
   */
  RaftStartup(
      Environment environment,
      RaftDirectory directory,
      List<String> peers,
      BooleanSupplier hasNamedAuthority,
      Consumer<RaftSource> onSource,
      Runnable onRecovered) {
    this.environment = environment;
    this.directory = directory;
    this.peers = peers;
    this.hasNamedAuthority = hasNamedAuthority;
    this.onSource = onSource;
    this.onRecovered = onRecovered;
  }

  void readDisk(ReplicatedLog.StateMachine stateMachine) {
    this.stateMachine = stateMachine;
    environment
        .scheduler()
        .submit(
            Scheduler.Executor.CONTROL,
            () -> {
              RaftDirectory.Content content = directory.readContent();
              if (content.corruption() == null) {
                stateMachine.checkStoredLog(
                    content.raftState().getSnapshotState(), content.raftState().decodeEntries());
              }
              return content;
            },
            content ->
                readLineage(content.raftState(), lineage -> startRecovery(content, lineage)));
  }

  /** Returns the recovery while it waits for peers. */
  Optional<RaftVoterRecovery> findRecovery() {
    return Optional.ofNullable(recovery);
  }

  LogMarkers getStoredMarkers() {
    return storedMarkers;
  }

  /** See {@link ReplicatedLog#trustDisk}. */
  Optional<String> trustDisk() {
    return diskDefect != null || recovery == null
        ? Optional.ofNullable(diskDefect)
        : recovery.trustLocalLog();
  }

  /** Reads nothing if {@link #hasNamedAuthority}. */
  private void readLineage(RaftState raftState, Consumer<LogLineage> onLineage) {
    if (!hasNamedAuthority.getAsBoolean()) {
      ReplicatedLog.StateMachine reader = requireNonNull(stateMachine);
      environment
          .scheduler()
          .submit(
              Scheduler.Executor.CONTROL,
              () -> LineageCheck.readLineage(reader, raftState),
              onLineage);
    } else {
      onLineage.accept(LogLineage.EMPTY);
    }
  }

  private void startRecovery(RaftDirectory.Content content, LogLineage lineage) {
    diskDefect = null;
    if (content.isLastEntryTorn()) {
      LOG.warn("discarding the last entry in {}, whose write was interrupted", directory.getRoot());
    } else if (content.corruption() != null) {
      String problem = directory.getRoot() + " is corrupt: " + content.corruption();
      if (peers.isEmpty()) {
        throw new IllegalStateException(
            problem + ". No other manager has a copy; restore a backup", content.corruption());
      }
      LOG.warn("{}; repairing it from peers", problem);
      diskDefect = problem;
    }
    LOG.info("waiting for the Raft positions of {} before voting", peers);
    onSource.accept(RaftSource.ofRaftState(content.raftState()));
    storedMarkers = lineage.identity();
    queryPeers(content, lineage, content.raftState().term());
  }

  private void queryPeers(RaftDirectory.Content content, LogLineage lineage, long minimumTerm) {
    recovery =
        new RaftVoterRecovery(
            environment,
            peers,
            content.raftState(),
            result -> verifyLineage(content, lineage, result));
    recovery.raiseTerm(minimumTerm);
    recovery.sendRequests();
  }

  private void verifyLineage(
      RaftDirectory.Content content, LogLineage local, RaftVoterRecovery.Result result) {
    Map<String, LogMarkers> peerMarkers = requireNonNull(recovery).getPeerMarkers();
    boolean isLocalLogBlank =
        content.raftState().getLogEnd().getIndex() >= 0
            && local.identity().equals(LogMarkers.EMPTY);
    int blankLogCount = recovery.countBlankLogs() + (isLocalLogBlank ? 1 : 0);
    recovery = null;
    onSource.accept(RaftSource.ofRaftState(content.raftState().withTerm(result.term())));
    Consumer<LogLineage> verify =
        mostRecent -> {
          var check =
              new LineageCheck(
                  mostRecent,
                  result.peerRaftState() == null,
                  local.identity(),
                  peerMarkers,
                  blankLogCount,
                  peers.size() + 1);
          if (hasNamedAuthority.getAsBoolean() || !check.hasConflict()) {
            storedMarkers = mostRecent.identity();
            requireNonNull(stateMachine)
                .runWhenLogIsWritable(() -> finishRecovery(content, result));
          } else if (check.isLocalLogForeign()) {
            DataDirectoryOwner.refuseDirectory(
                environment,
                requireNonNull(directory.getRoot().getParent()),
                "its changes differ from those of most managers");
          } else {
            retryAfterConflict(content, local, peerMarkers, result.term());
          }
        };
    if (result.peerRaftState() == null) {
      verify.accept(local);
    } else {
      readLineage(result.peerRaftState(), verify);
    }
  }

  private void retryAfterConflict(
      RaftDirectory.Content content,
      LogLineage local,
      Map<String, LogMarkers> peerMarkers,
      long term) {
    LOG.error(
        "not voting, because the managers' logs are from different clusters. Give the manager with"
            + " another cluster's data its own directory or an empty one. If the log with the only"
            + " changes is this cluster's, empty the others' directories. The times of their last"
            + " entries, in unix_us, are {} here, and {}",
        local.identity(),
        peerMarkers);
    environment.scheduler().schedule(CONFLICT_RETRY_NS, () -> queryPeers(content, local, term));
  }

  private void finishRecovery(RaftDirectory.Content content, RaftVoterRecovery.Result result) {
    RaftState raftState = Objects.requireNonNullElse(result.peerRaftState(), content.raftState());
    if (content.corruption() != null
        && !content.isLastEntryTorn()
        && raftState.getLogEnd().getIndex() < 0) {
      throw new IllegalStateException(
          directory.getRoot() + " is unreadable, and no peer has a log", content.corruption());
    }
    diskDefect = null;
    onSource.accept(RaftSource.ofRaftState(raftState.withTerm(result.term())));
    LOG.info(
        "recovered Raft term {} and a log that ends at {}", result.term(), raftState.getLogEnd());
    environment
        .scheduler()
        .execute(
            Scheduler.Executor.CONTROL,
            () -> {
              if (result.peerRaftState() != null || content.corruption() != null) {
                directory.replaceContent(raftState);
              }
              directory.abstainThroughTerm(result.term(), environment.nodeName());
            },
            onRecovered);
  }
}
