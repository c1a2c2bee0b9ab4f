package io.bumpless.node.raft;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.ReplicatedLog;
import io.bumpless.model.NodeRole;
import io.bumpless.node.raft.RunningServer.Leadership;
import io.bumpless.protocol.LogMarkers;
import io.bumpless.protocol.ManagerPeerMessage;
import io.bumpless.protocol.ManagerPeerMessage.BrokenLinks;
import io.bumpless.protocol.ManagerPeerMessage.FetchRaftState;
import io.bumpless.protocol.ManagerPeerMessage.Position;
import io.bumpless.protocol.ManagerPeerMessage.QueryReachability;
import io.bumpless.protocol.ManagerPeerMessage.RaftStateChunk;
import io.bumpless.protocol.ManagerPeerMessage.Reachability;
import io.bumpless.protocol.ManagerPeerMessage.Recover;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The managers' log on Apache Ratis. Ratis starts on the result of a {@link RaftStartup}. Confined
 * to the event loop, except for closing.
 */
public final class RatisLog implements ReplicatedLog, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long VERIFICATION_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final Environment environment;
  private final Executor eventLoop;
  private volatile Cluster cluster;
  private final PeerResolverProvider peerResolver;
  private final PeerProber prober;
  private final Credential credential;
  private final RaftDirectory directory;
  private final RaftStateServer raftStateServer;
  private final LeadershipTransfer transfer;
  private final ManagerLinks links;
  private final RaftStartup startup;
  private @Nullable StateMachine stateMachine;
  private @Nullable RaftSource source;
  private volatile @Nullable RunningServer server;
  private volatile boolean isClosed;
  private X509Certificate connectedCertificate;
  private int checkedRevocationCount;

  private Leadership reportedLeadership = new Leadership(null, 0);

  /** Creates the log of the manager that {@code credential} names. */
  public RatisLog(
      Environment environment,
      Executor eventLoop,
      Cluster cluster,
      Credential credential,
      Path dataDirectory) {
    this.environment = environment;
    this.eventLoop = eventLoop;
    this.cluster = cluster;
    this.credential = credential;
    connectedCertificate = credential.certificate();
    checkedRevocationCount = credential.getRevocationCount();
    directory = new RaftDirectory(dataDirectory.toAbsolutePath());
    raftStateServer = new RaftStateServer(environment);
    transfer =
        new LeadershipTransfer(environment.transport(), getPeerNames(), this::transferLeadership);
    peerResolver = new PeerResolverProvider(name -> this.cluster.getMember(name));
    prober =
        new PeerProber(
            peerResolver::resolvePeer,
            name -> reconnectPeers(List.of(this.cluster.getMember(name))));
    links = new ManagerLinks(environment.transport(), prober, getPeerNames());
    startup =
        new RaftStartup(
            environment,
            directory,
            getPeerNames(),
            () -> !this.cluster.authorityFingerprint().isEmpty(),
            recovered -> source = recovered,
            this::scheduleServerStart);
  }

  @Override
  public void start(StateMachine stateMachine) {
    this.stateMachine = stateMachine;
    startup.readDisk(stateMachine);
    environment.scheduler().scheduleRepeating(POLL_INTERVAL_NS, this::runPeriodicTasks);
    environment
        .scheduler()
        .scheduleRepeating(
            LeadershipTransfer.ROUND_INTERVAL_NS,
            () ->
                transfer.startRound(
                    environment.nodeName().equals(reportedLeadership.leader()),
                    server != null && server.checkLogStall()));
    environment
        .scheduler()
        .scheduleRepeating(
            LeadershipTransfer.ROUND_INTERVAL_NS,
            () -> links.sendReport(reportedLeadership.leader()));
    environment.scheduler().scheduleRepeating(VERIFICATION_INTERVAL_NS, this::verifyRaftState);
  }

  @Override
  public void propose(byte[] entry) {
    if (server != null) {
      server.proposeEntry(entry);
    }
  }

  @Override
  public List<String> listAwaitedPeers() {
    return startup.findRecovery().map(RaftVoterRecovery::listSilentPeers).orElse(List.of());
  }

  @Override
  public Optional<String> trustDisk() {
    return startup.trustDisk();
  }

  @Override
  public boolean hasPendingProposals() {
    return server != null && server.hasPendingProposals();
  }

  @Override
  public List<String> getActiveVoters() {
    return server == null ? List.of() : server.getFollowers().getActiveVoters();
  }

  @Override
  public Map<String, List<String>> getBrokenLinks() {
    return links.getUnreachableByFollower();
  }

  @Override
  public boolean hasLeaderLease() {
    return server != null && server.hasLeaderLease();
  }

  /** Adopts a newer cluster file, and reconnects to each manager that it replaces. */
  public void updateCluster(Cluster newCluster) {
    List<Member> replaced = new ArrayList<>(newCluster.getMembers(NodeRole.MANAGER));
    replaced.removeAll(cluster.members());
    cluster = newCluster;
    reconnectPeers(replaced);
  }

  void recordMessage(String sender) {
    transfer.recordMessage(sender);
  }

  /** Answers peers even while this manager recovers, so that a total outage ends unattended. */
  public void handleMessage(String sender, ManagerPeerMessage message) {
    if (source == null) {
      return;
    }
    switch (message) {
      case Recover request ->
          handleRecover(sender, request, source.getPosition(request.requestId()));
      case FetchRaftState request -> raftStateServer.handleFetch(sender, request, source);
      case BrokenLinks report -> links.handleReport(sender, report);
      case QueryReachability query -> transfer.handleQuery(sender, query);
      case Reachability reply -> transfer.handleReply(sender, reply);
      case Position position ->
          startup.findRecovery().ifPresent(active -> active.handlePosition(sender, position));
      case RaftStateChunk chunk ->
          startup.findRecovery().ifPresent(active -> active.handleChunk(sender, chunk));
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    prober.close();
    peerResolver.close();
    if (server != null) {
      server.close();
    }
  }

  private void handleRecover(String sender, Recover request, Position position) {
    RunningServer running = server;
    RaftVoterRecovery recovery = startup.findRecovery().orElse(null);
    if (recovery != null) {
      position = position.withTerm(recovery.raiseTerm(request.minimumTerm()));
    } else if (running != null && position.term() < request.minimumTerm()) {
      environment
          .scheduler()
          .execute(
              Scheduler.Executor.CONTROL,
              () -> running.raiseTerm(sender, request.minimumTerm()),
              () -> {});
    }
    LogMarkers markers =
        startup.getStoredMarkers().selectNewer(requireNonNull(stateMachine).getMarkers());
    environment.transport().send(sender, position.withMarkers(markers));
  }

  private List<String> getPeerNames() {
    List<String> peers = new ArrayList<>(cluster.getTopology().getNames(NodeRole.MANAGER));
    peers.remove(environment.nodeName());
    return peers;
  }

  private void transferLeadership(String successor) {
    LOG.warn(
        "transferring the leadership to {}, because this manager's disk hangs or it reaches too few gateways or workers",
        successor);
    RunningServer running = requireNonNull(server);
    environment
        .scheduler()
        .execute(Scheduler.Executor.LOG, () -> running.transferLeadership(successor), () -> {});
  }

  private void scheduleServerStart() {
    // Ratis can vote before its start returns, and the state on disk is then out of date.
    source = null;
    // Ratis's threads inherit the priority of this executor; any other would starve elections.
    environment
        .scheduler()
        .submit(
            Scheduler.Executor.LOG, this::startServer, started -> source = started.orElse(null));
  }

  private synchronized Optional<RunningServer> startServer() throws IOException {
    if (!isClosed) {
      var adapter =
          new StateMachineAdapter(requireNonNull(stateMachine), eventLoop, this::reportLeadership);
      var durability = new DurabilityInterceptor(adapter);
      server =
          new RunningServer(
              RatisSettings.createBuilder(
                  cluster, peerResolver, credential, directory.getRoot(), durability),
              adapter,
              durability);
    }
    return Optional.ofNullable(server);
  }

  private void runPeriodicTasks() {
    startup.findRecovery().ifPresent(RaftVoterRecovery::sendRequests);
    if (!connectedCertificate.equals(credential.certificate())
        || checkedRevocationCount != credential.getRevocationCount()) {
      // Only a handshake presents this manager's new certificate, or finds that a peer's is
      // revoked.
      checkedRevocationCount = credential.getRevocationCount();
      connectedCertificate = credential.certificate();
      reconnectPeers(cluster.getMembers(NodeRole.MANAGER));
    }
    if (server != null) {
      server.getFollowers().sampleCommitIndex(environment.clock().getMonotonicNs());
    }
    raftStateServer.releaseIdleCaptures();
    reportLeadership();
    probeSilentPeers();
  }

  /**
   * A follower that answers but lags may be refusing a corrupt snapshot, which a capture replaces.
   */
  private void verifyRaftState() {
    RunningServer running = server;
    if (running != null && !isClosed && running.getFollowers().hasLaggingFollower()) {
      environment.scheduler().submit(Scheduler.Executor.DISK, running::captureRaftState, _ -> {});
    }
  }

  /** A follower hears only from its leader, so it probes all other managers continuously. */
  private void probeSilentPeers() {
    if (server != null && !isClosed) {
      List<String> activeVoters = getActiveVoters();
      getPeerNames().stream()
          .filter(name -> !activeVoters.contains(name) && !name.equals(reportedLeadership.leader()))
          .forEach(prober::startProbing);
    }
  }

  /**
   * Closing a leader's connection blocks for 6 s, for which an executor would hold up changes and
   * repair.
   */
  private void reconnectPeers(List<Member> peers) {
    RunningServer running = server;
    if (running != null) {
      peers.forEach(peer -> Thread.startVirtualThread(() -> running.reconnectPeer(peer.name())));
    }
  }

  private void reportLeadership() {
    if (server == null || isClosed) {
      return;
    }
    Leadership leadership = server.getLeadership();
    if (!leadership.equals(reportedLeadership)) {
      reportedLeadership = leadership;
      // Queued, so that it follows the entries that Ratis has passed to the event loop.
      eventLoop.execute(
          () -> requireNonNull(stateMachine).changeLeader(leadership.leader(), leadership.term()));
    }
  }
}
