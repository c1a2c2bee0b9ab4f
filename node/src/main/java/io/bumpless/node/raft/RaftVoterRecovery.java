package io.bumpless.node.raft;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.LogMarkers;
import io.bumpless.protocol.ManagerPeerMessage.FetchRaftState;
import io.bumpless.protocol.ManagerPeerMessage.Position;
import io.bumpless.protocol.ManagerPeerMessage.RaftStateChunk;
import io.bumpless.protocol.ManagerPeerMessage.Recover;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.transfer.LinkProgress;
import java.io.ByteArrayOutputStream;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Finds the term and log with which a restarted manager may vote again. Its disk may be empty or
 * old, which it cannot detect, so it always asks enough peers to intersect every quorum that it was
 * part of, and adopts the highest term and the most recent log.
 *
 * <p>A peer that does not answer may still hold a vote or an acknowledgement of the previous
 * process. The answering peers are then first moved to the next term, in which this manager
 * abstains, so that neither can complete a quorum that it misses. See journal/manager-restart.md.
 */
final class RaftVoterRecovery {
  /** An attempt without progress starts again, so that it never depends on one dead peer. */
  private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private static final long CHUNK_RETRY_NS = TimeUnit.SECONDS.toNanos(1);

  /** A fence costs an election, so all peers first get this time to connect and answer. */
  private static final long FENCE_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

  private final Environment environment;
  private final List<String> peers;
  private final RaftState localRaftState;
  private final Consumer<Result> onCompletion;
  private final Map<String, Position> positions = new TreeMap<>();
  private final ByteArrayOutputStream receivedBytes = new ByteArrayOutputStream();
  private long requestId;
  private long lastProgressNs;
  private long lastFetchNs;

  /** The link to {@link #raftStateSource}. */
  private @Nullable LinkProgress link;

  /** The term that answers must have reached if a peer is silent, or 0 before it is chosen. */
  private long fenceTerm;

  /** The highest fence of this manager or a peer. Ratis starts in no earlier term. */
  private long minimumTerm;

  private @Nullable String raftStateSource;

  /** The source of the last attempt that failed. A peer with an equal log is preferred to it. */
  private @Nullable String failedSource;

  /** The term to adopt, and a peer's Raft state if that is more recent than the local one. */
  record Result(long term, @Nullable RaftState peerRaftState) {}

  RaftVoterRecovery(
      Environment environment,
      List<String> peers,
      RaftState localRaftState,
      Consumer<Result> onCompletion) {
    this.environment = environment;
    this.peers = peers;
    this.localRaftState = localRaftState;
    this.onCompletion = onCompletion;
    minimumTerm = localRaftState.term();
    startAttempt();
  }

  /** Sends the requests that are unanswered. Call it periodically until completion. */
  void sendRequests() {
    long nowNs = environment.clock().getMonotonicNs();
    if (raftStateSource != null && requireNonNull(link).checkProgress()) {
      lastProgressNs = nowNs;
      lastFetchNs = nowNs;
    }
    if (nowNs - lastProgressNs > STALL_TIMEOUT_NS) {
      startAttempt();
    }
    if (peers.isEmpty()) {
      onCompletion.accept(new Result(localRaftState.term(), null));
    } else if (raftStateSource == null) {
      if (fenceTerm == 0 && hasQuorumInTerm(0) && nowNs - lastProgressNs >= FENCE_DELAY_NS) {
        // PreVoteInterceptor ensures that no manager is in a later term than this.
        fenceTerm = getHighestTerm() + 1;
        raiseTerm(fenceTerm);
        lastProgressNs = nowNs;
      }
      peers.forEach(peer -> environment.transport().send(peer, new Recover(requestId, fenceTerm)));
    } else if (nowNs - lastFetchNs > CHUNK_RETRY_NS) {
      fetchChunk(raftStateSource);
    }
  }

  /** Promises that the result has at least {@code term}. Returns the highest such promise. */
  long raiseTerm(long term) {
    minimumTerm = Math.max(minimumTerm, term);
    return minimumTerm;
  }

  /** Returns the peers that have not answered in this attempt. */
  List<String> listSilentPeers() {
    return peers.stream().filter(peer -> !positions.containsKey(peer)).toList();
  }

  /**
   * Completes with the local log, which an operator has declared complete. Plain Raft assumes that
   * of every disk. Returns the reason instead if a peer shows that the log is missing.
   */
  Optional<String> trustLocalLog() {
    if (localRaftState.getLogEnd().getIndex() < 0
        && positions.values().stream().anyMatch(position -> position.lastIndex() >= 0)) {
      return Optional.of("its log is empty, although that of another manager is not");
    }
    onCompletion.accept(new Result(getHighestTerm(), null));
    return Optional.empty();
  }

  /** Returns the markers of each peer whose answer the result is based on. */
  Map<String, LogMarkers> getPeerMarkers() {
    Map<String, LogMarkers> markers = new TreeMap<>();
    positions.forEach((peer, position) -> markers.put(peer, position.markers()));
    return markers;
  }

  /** Returns how many of those peers have a log without markers. An empty disk has no log. */
  int countBlankLogs() {
    return (int)
        positions.values().stream()
            .filter(
                position ->
                    position.lastIndex() >= 0 && position.markers().equals(LogMarkers.EMPTY))
            .count();
  }

  void handlePosition(String peer, Position position) {
    if (position.requestId() != requestId || raftStateSource != null || !peers.contains(peer)) {
      return;
    }
    if (positions.put(peer, position) == null) {
      lastProgressNs = environment.clock().getMonotonicNs();
    }
    if (positions.size() < peers.size() && (fenceTerm == 0 || !hasQuorumInTerm(fenceTerm))) {
      return;
    }
    Map.Entry<String, Position> mostRecent =
        Collections.max(
            positions.entrySet(),
            Comparator.comparing((Map.Entry<String, Position> entry) -> getLogEnd(entry.getValue()))
                .thenComparing(entry -> !entry.getKey().equals(failedSource)));
    if (getLogEnd(mostRecent.getValue()).compareTo(localRaftState.getLogEnd()) <= 0) {
      onCompletion.accept(new Result(getHighestTerm(), null));
      return;
    }
    raftStateSource = mostRecent.getKey();
    link = new LinkProgress(environment.transport(), raftStateSource);
    lastProgressNs = environment.clock().getMonotonicNs();
    fetchChunk(raftStateSource);
  }

  void handleChunk(String peer, RaftStateChunk chunk) {
    if (chunk.requestId() != requestId
        || !peer.equals(raftStateSource)
        || chunk.offset() != receivedBytes.size()) {
      return;
    }
    receivedBytes.writeBytes(chunk.bytes());
    lastProgressNs = environment.clock().getMonotonicNs();
    if (receivedBytes.size() < chunk.totalBytes()) {
      fetchChunk(peer);
      return;
    }
    RaftState raftState = RaftStateServer.CODEC.decode(receivedBytes.toByteArray());
    if (raftState.getLogEnd().compareTo(getLogEnd(requireNonNull(positions.get(peer)))) < 0) {
      startAttempt();
      return;
    }
    onCompletion.accept(new Result(Math.max(getHighestTerm(), raftState.term()), raftState));
  }

  private void startAttempt() {
    requestId = environment.random().nextLong();
    lastProgressNs = environment.clock().getMonotonicNs();
    positions.clear();
    receivedBytes.reset();
    failedSource = raftStateSource;
    raftStateSource = null;
  }

  /** Returns true if the peers that have reached {@code term} intersect every majority. */
  private boolean hasQuorumInTerm(long term) {
    int managerCount = peers.size() + 1;
    int majority = managerCount / 2 + 1;
    return positions.values().stream().filter(position -> position.term() >= term).count()
        > managerCount - majority;
  }

  private long getHighestTerm() {
    return positions.values().stream().mapToLong(Position::term).reduce(minimumTerm, Math::max);
  }

  private void fetchChunk(String peer) {
    lastFetchNs = environment.clock().getMonotonicNs();
    environment.transport().send(peer, new FetchRaftState(requestId, receivedBytes.size()));
  }

  private static TermIndex getLogEnd(Position position) {
    return TermIndex.valueOf(position.lastTerm(), position.lastIndex());
  }
}
