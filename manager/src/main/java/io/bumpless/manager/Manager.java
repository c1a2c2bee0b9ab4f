package io.bumpless.manager;

import io.bumpless.manager.artifact.ArtifactCoordinator;
import io.bumpless.manager.artifact.ArtifactReplica;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.NodeMonitor;
import io.bumpless.manager.health.UtilizationCheck;
import io.bumpless.manager.maintenance.RepairCache;
import io.bumpless.manager.migration.LogMigration;
import io.bumpless.manager.migration.ReplayCheck;
import io.bumpless.manager.operator.ManagerDisks;
import io.bumpless.manager.operator.ManagerOperatorService;
import io.bumpless.manager.operator.StateRelay;
import io.bumpless.manager.operator.StateWatchers;
import io.bumpless.manager.shadow.ShadowCoordinator;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.LogLineage;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.manager.tracing.TraceCollector;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.LineageMessage;
import io.bumpless.protocol.LogMarkers;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.TraceReply;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import java.io.IOException;
import java.util.HashMap;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The manager role. Managers replicate the desired state and the queue of changes; their leader
 * makes the nodes follow. No manager is on the path of a cycle.
 */
public final class Manager implements Role, ReplicatedLog.StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(Manager.class);

  private final Environment environment;
  private Topology topology;
  private final ReplicatedLog log;
  private final ManagerSettings settings;
  private final StateWatchers watchers;
  private final StateRelay stateRelay;
  private final ArtifactReplica artifacts;
  private ClusterState state = new ClusterState(ClusterState.Snapshot.EMPTY);
  private @Nullable String leaderName;
  private @Nullable Leader leader;
  private volatile @Nullable ReplayCheck replayCheck;

  public Manager(
      Environment environment, Topology topology, ReplicatedLog log, ManagerSettings settings) {
    this.environment = environment;
    this.topology = topology;
    this.log = log;
    this.settings = settings;
    this.stateRelay = new StateRelay(environment);
    artifacts =
        new ArtifactReplica(
            environment, topology.getNames(NodeRole.MANAGER), () -> state.getArtifacts());
    this.watchers = new StateWatchers(environment.scheduler());
  }

  /** Returns the operators' interface, which runs each request on this role's {@code eventLoop}. */
  public OperatorService createOperatorService(Executor eventLoop) {
    return new ManagerOperatorService(
        eventLoop,
        this::requireLeader,
        new ManagerDisks(environment.nodeName(), topology.getNames(NodeRole.MANAGER), log),
        watchers,
        stateRelay);
  }

  @Override
  public void start() throws IOException {
    artifacts.start();
    log.start(this);
  }

  @Override
  public void handleMessage(String sender, Message message) {
    if (message instanceof ArtifactMessage artifactMessage) {
      handleArtifactMessage(sender, artifactMessage);
    } else if (message instanceof WorkerReport.StateReply reply) {
      stateRelay.handleReply(reply);
    } else if (replayCheck != null && message instanceof LineageMessage.LastInput reply) {
      replayCheck.handleLastInput(sender, reply);
    } else if (leader != null && message instanceof TraceReply reply) {
      leader.getContext().traces().handleReply(sender, reply);
    } else if (leader != null && message instanceof GatewayReport.LocateOutputs(var names)) {
      Layout layout = leader.getContext().monitor().getLayout();
      if (layout != null) {
        environment
            .transport()
            .send(sender, leader.getOutputLocator().locateOutputs(layout, names));
      }
    } else if (leader != null && message instanceof GatewayReport.SignalOutcome answer) {
      leader.getSignals().handleOutcome(answer.offer(), answer.outcome());
    } else if (leader != null) {
      switch (message) {
        case WorkerReport.Status _, WorkerReport.StatusDelta _ ->
            leader.getContext().monitor().handleWorkerStatus(sender, message);
        case GatewayReport.Status status -> {
          leader.getSignals().recordClock(sender, status.unixUs());
          leader.getContext().monitor().handleStatus(sender, status);
        }
        case AssignmentMessage.MissingBase missing ->
            leader.getContext().monitor().handleMissingBase(sender, missing);
        case WorkerReport.ShadowStatus status ->
            leader.getContext().shadows().handleStatus(sender, status);
        case WorkerReport.Inspection inspection ->
            leader.getPlanning().handleInspection(inspection);
        case WorkerReport.InspectionProgress progress ->
            leader.getPlanning().handleProgress(sender, progress);
        case LineageMessage.QueryActivation(long tick) ->
            environment
                .transport()
                .send(sender, new LineageMessage.Activation(LogLineage.hasActivation(state, tick)));
        default ->
            LOGGER.warn(
                "Ignoring {} from {}: it is not for a manager",
                message.getClass().getName(),
                sender);
      }
      leader.requestAdvance();
    }
  }

  @Override
  public boolean finishTurn() {
    if (leader != null) {
      leader.finishTurn();
    }
    return false;
  }

  @Override
  public void applyEntry(long index, byte[] entry) {
    LogEntry decoded = LogMigration.applyEntry(state, index, entry);
    boolean isSignal =
        decoded instanceof LogEntry.SendSignal
            || decoded instanceof LogEntry.RefreshSignal
            || decoded instanceof LogEntry.SettleSignals;
    LOGGER
        .atLevel(isSignal || decoded instanceof LogEntry.Maintain ? Level.DEBUG : Level.INFO)
        .log("Log entry {}: {}", index, decoded.getClass().getSimpleName());
    watchers.checkAll(decoded);
    if (leader != null) {
      leader.getSignals().handleAppliedEntry(decoded);
      if (!isSignal) {
        leader.requestAdvance();
      }
    }
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    ClusterState.Snapshot snapshot = state.createSnapshot();
    return () -> VersionedCodec.SNAPSHOT.encode(snapshot);
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    state = LogMigration.loadSnapshot(snapshot);
  }

  @Override
  public void changeLeader(@Nullable String newLeader, long term) {
    LOGGER.info("The leader of term {} is {}", term, newLeader);
    leaderName = newLeader;
    restartLeader();
  }

  @Override
  public LogMarkers getMarkers() {
    return LogLineage.findIdentity(state);
  }

  @Override
  public LogLineage readLineage(byte @Nullable [] snapshot, SortedMap<Long, byte[]> entries) {
    return LogLineage.fromState(LogMigration.replayLog(snapshot, entries));
  }

  @Override
  public void checkStoredLog(byte @Nullable [] snapshot, SortedMap<Long, byte[]> entries) {
    replayCheck = LogMigration.checkStoredLog(snapshot, entries);
  }

  @Override
  public void runWhenLogIsWritable(Runnable action) {
    ReplayCheck check = replayCheck;
    if (check == null) {
      action.run();
    } else {
      check.start(environment, action);
    }
  }

  /** Adopts added and replaced nodes. */
  public void updateTopology(Topology newTopology) {
    topology = newTopology;
    restartLeader();
  }

  private void handleArtifactMessage(String sender, ArtifactMessage message) {
    switch (message) {
      case ArtifactMessage.Request request ->
          artifacts.handleRequest(sender, request, leader != null);
      case ArtifactMessage.Reply reply -> artifacts.handleReply(sender, reply);
      case ArtifactMessage.Poll poll -> artifacts.handlePoll(sender, poll);
      case ArtifactMessage.Holdings holdings -> {
        if (leader != null) {
          leader.getContext().artifacts().handleHoldings(sender, holdings);
        }
      }
    }
  }

  private void restartLeader() {
    if (leader != null) {
      leader.stop();
      leader = null;
      watchers.failAll(createNotLeaderException());
    }
    if (environment.nodeName().equals(leaderName)) {
      NodeMonitor monitor = new NodeMonitor(environment, topology, settings);
      leader =
          new Leader(
              new LeaderContext(
                  environment,
                  topology,
                  settings,
                  monitor,
                  new TraceCollector(environment, topology, () -> state.getDesired().deployment()),
                  new ShadowCoordinator(environment, topology, monitor),
                  new ArtifactCoordinator(
                      environment,
                      topology.getNames(NodeRole.MANAGER),
                      () -> state.getArtifacts(),
                      artifacts.getServer()),
                  new RepairCache(),
                  new UtilizationCheck(),
                  new HashMap<>(),
                  log,
                  () -> state));
      leader.start();
    }
  }

  private Leader requireLeader() {
    if (leader == null) {
      throw createNotLeaderException();
    }
    if (!log.hasLeaderLease()) {
      throw new ApiException(
          ApiException.Code.UNAVAILABLE,
          "no majority of managers confirms " + environment.nodeName() + " as the leader");
    }
    return leader;
  }

  private ApiException createNotLeaderException() {
    StringBuilder message = new StringBuilder(environment.nodeName() + " is not the leader");
    if (!log.listAwaitedPeers().isEmpty()) {
      message.append(
          "; it has restarted, and waits for %s before it votes (see `bumpless node trust-disk --help`)"
              .formatted(String.join(", ", log.listAwaitedPeers())));
    }
    // A manager of another release prevents the first election, so no status can name it.
    for (String peer : topology.getNames(NodeRole.MANAGER)) {
      environment
          .transport()
          .findVersionMismatch(peer)
          .ifPresent(
              cause ->
                  message
                      .append("; ")
                      .append(peer)
                      .append(" runs another release: ")
                      .append(cause));
    }
    return new ApiException(ApiException.Code.UNAVAILABLE, message.toString(), leaderName);
  }
}
