package io.bumpless.node.raft;

import io.bumpless.protocol.ManagerPeerMessage.Position;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A started Ratis server. */
final class RunningServer implements RaftSource, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RunningServer.class);
  private static final long ADMIN_TIMEOUT_MS = 3000;

  private final RaftServer server;
  private final RaftServer.Division division;
  private final StateMachineAdapter adapter;
  private final DurabilityInterceptor durability;
  private final FollowerTracker followers;
  private final ClientId clientId = ClientId.randomId();
  private final Set<ByteString> pendingEntries = ConcurrentHashMap.newKeySet();
  private long nextCallId;
  private long lastPendingIndex = RaftLog.INVALID_LOG_INDEX;

  /** The leader of {@code term}, or null if none is known. */
  record Leadership(@Nullable String leader, long term) {}

  /** Starts the server, which blocks. */
  RunningServer(
      RaftServer.Builder builder, StateMachineAdapter adapter, DurabilityInterceptor durability)
      throws IOException {
    this.durability = durability;
    this.adapter = adapter;
    server = builder.setStateMachine(adapter).build();
    server.start();
    division = server.getDivision(RatisSettings.GROUP_ID);
    followers = new FollowerTracker(division);
  }

  /**
   * Names this node only once Ratis has applied every entry of earlier terms, and only while a
   * majority answers it. Ratis checks that only when it has no proposals.
   */
  Leadership getLeadership() {
    DivisionInfo info = division.getInfo();
    if (!info.isAlive()) {
      throw new IllegalStateException("the Ratis server has stopped; its log states the cause");
    }
    long term = info.getCurrentTerm();
    String leader = Objects.toString(info.getLeaderId(), null);
    boolean isUnready =
        server.getId().toString().equals(leader)
            && !(info.isLeaderReady()
                && followers.hasMajority(2 * RatisSettings.MIN_ELECTION_TIMEOUT_MS));
    return new Leadership(isUnready || term != info.getCurrentTerm() ? null : leader, term);
  }

  /** Returns true if the first unsynced entry is the same as at the previous call. */
  boolean checkLogStall() {
    long previousIndex = lastPendingIndex;
    long firstUnsyncedIndex = division.getRaftLog().getFlushIndex() + 1;
    boolean isPending = firstUnsyncedIndex <= getLogEnd().getIndex();
    lastPendingIndex = isPending ? firstUnsyncedIndex : RaftLog.INVALID_LOG_INDEX;
    return isPending && firstUnsyncedIndex == previousIndex;
  }

  boolean hasLeaderLease() {
    return division.getInfo().isLeaderReady()
        && adapter.getLease().isValid(division.getRaftConf().getCurrentPeers().size());
  }

  FollowerTracker getFollowers() {
    return followers;
  }

  /** Ignores a repetition of an entry that is still being replicated, which a slow link causes. */
  void proposeEntry(byte[] entry) {
    ByteString content = UnsafeByteOperations.unsafeWrap(entry);
    if (!pendingEntries.add(content)) {
      return;
    }
    try {
      var _ =
          server
              .submitClientRequestAsync(
                  RaftClientRequest.newBuilder()
                      .setClientId(clientId)
                      .setCallId(nextCallId++)
                      .setServerId(server.getId())
                      .setGroupId(RatisSettings.GROUP_ID)
                      .setType(RaftClientRequest.writeRequestType())
                      .setMessage(Message.valueOf(content))
                      .build())
              .whenComplete((_, _) -> pendingEntries.remove(content));
    } catch (IOException e) {
      pendingEntries.remove(content);
      LOG.warn("dropped a proposal of {} bytes", entry.length, e);
    }
  }

  boolean hasPendingProposals() {
    return !pendingEntries.isEmpty();
  }

  /** Asks {@code successor} to start an election once it has the whole log. It may block. */
  @SuppressWarnings("FutureReturnValueIgnored") // The caller repeats it while this node leads.
  void transferLeadership(String successor) {
    try {
      server.transferLeadershipAsync(
          new TransferLeadershipRequest(
              ClientId.randomId(),
              server.getId(),
              RatisSettings.GROUP_ID,
              0,
              RaftPeerId.valueOf(successor),
              ADMIN_TIMEOUT_MS));
    } catch (IOException e) {
      LOG.warn("cannot transfer the leadership to {}", successor, e);
    }
  }

  /** Closes the connections to {@code peer}, which blocks. The next request opens new ones. */
  void reconnectPeer(String peer) {
    server
        .getServerRpc()
        .handleException(RaftPeerId.valueOf(peer), new IOException(peer + " was replaced"), true);
  }

  @Override
  public Position getPosition(long requestId) {
    // The term is read first, so that the log has every entry acknowledged in an earlier term.
    long term = division.getInfo().getCurrentTerm();
    TermIndex end = getLogEnd();
    return new Position(requestId, Math.max(term, end.getTerm()), end.getTerm(), end.getIndex());
  }

  /**
   * Raises the term durably, which blocks. Ratis has no call for that, so it gets a vote request
   * from {@code recoveringPeer}, whose reply nobody counts.
   */
  void raiseTerm(String recoveringPeer, long term) {
    durability.runExclusively(() -> requestVote(recoveringPeer, term));
  }

  private void requestVote(String recoveringPeer, long term) {
    RaftRpcRequestProto.Builder header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(RaftPeerId.valueOf(recoveringPeer).toByteString())
            .setReplyId(server.getId().toByteString())
            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisSettings.GROUP_ID));
    try {
      server.requestVote(
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(header)
              .setCandidateTerm(term)
              .setCandidateLastEntry(TermIndex.INITIAL_VALUE.toProto())
              .build());
      adapter.syncLogDirectory();
    } catch (IOException e) {
      if (DiskErrors.isDiskError(e)) {
        adapter.stopNode("cannot store the Raft term", e);
      }
      LOG.warn("cannot raise the Raft term to {} for {}", term, recoveringPeer, e);
    }
  }

  /** Reads through Ratis, because a leader sends entries to peers before they are in its files. */
  @Override
  public Optional<RaftState> captureRaftState() {
    RaftLog log = division.getRaftLog();
    TermIndex end = getLogEnd();
    try {
      RaftState.Snapshot snapshot = adapter.readLatestSnapshot();
      List<RaftState.Entry> entries = new ArrayList<>();
      for (long index = snapshot == null ? 0 : snapshot.index() + 1;
          index <= end.getIndex();
          index++) {
        LogEntryProto entry = log.get(index);
        if (entry == null) {
          return Optional.empty();
        }
        entries.add(new RaftState.Entry(entry.getTerm(), index, entry.toByteArray()));
      }
      // By Raft's log matching property, an unchanged last entry implies an unchanged prefix.
      return entries.isEmpty() || log.contains(end)
          ? Optional.of(new RaftState(division.getInfo().getCurrentTerm(), snapshot, entries))
          : Optional.empty();
    } catch (IOException e) {
      LOG.warn("cannot copy the Raft log for a recovering peer; writing a new snapshot", e);
      requestSnapshot();
      return Optional.empty();
    }
  }

  /** Supersedes unreadable files with the state in memory. A failed write stops the node. */
  @SuppressWarnings("FutureReturnValueIgnored") // The peer's next attempt repeats the request.
  private void requestSnapshot() {
    server.snapshotManagementAsync(
        SnapshotManagementRequest.newCreate(
            ClientId.randomId(), server.getId(), RatisSettings.GROUP_ID, 0, ADMIN_TIMEOUT_MS, 1));
  }

  @Override
  public void close() throws IOException {
    adapter.cancelSnapshots();
    server.close();
  }

  private TermIndex getLogEnd() {
    TermIndex last =
        Objects.requireNonNullElse(
            division.getRaftLog().getLastEntryTermIndex(), TermIndex.INITIAL_VALUE);
    SnapshotInfo snapshot = adapter.getLatestSnapshot();
    return snapshot != null && snapshot.getIndex() > last.getIndex()
        ? snapshot.getTermIndex()
        : last;
  }
}
