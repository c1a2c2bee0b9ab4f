package io.bumpless.worker;

import io.bumpless.engine.State;
import io.bumpless.engine.WarmUp;
import io.bumpless.engine.memory.FreedMemory;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.assignment.WorkerAssembler;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.storage.AssignmentStore;
import io.bumpless.stream.RouteIndex;
import io.bumpless.worker.code.ArtifactStore;
import io.bumpless.worker.code.CodeCache;
import io.bumpless.worker.code.Inspector;
import io.bumpless.worker.migration.DataUpgrade;
import io.bumpless.worker.region.AssignmentUpdate;
import io.bumpless.worker.region.ReplicaSet;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.shadow.ShadowRuns;
import io.bumpless.worker.snapshot.IncrementalPolicy;
import io.bumpless.worker.snapshot.StateOperations;
import io.bumpless.worker.transfer.ArchiveRepair;
import io.bumpless.worker.transfer.ExportCopier;
import io.bumpless.worker.transfer.SnapshotServer;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker role: it runs the replicas that its assignment names. There is no leader among
 * replicas and no failover, so a worker never waits for another one that has failed.
 */
public final class Worker implements Role {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);

  /** No multiple of a usual period, so the checks do not keep meeting the same point of a cycle. */
  private static final long CHECK_INTERVAL_NS = 213_000_000;

  private static final long ARCHIVE_CHECK_INTERVAL_NS = 300_000_000_000L;
  private static final long DISK_CHECK_INTERVAL_NS = 1_000_000_000;

  /** Unmapping gigabytes at once takes longer than a period. */
  private static final long MEMORY_RELEASE_BYTES = 128 << 20;

  /** What is derived from an assignment off the event loop. */
  private record IndexedAssignment(AssignmentUpdate update, HoldingTracker.Update holdings) {}

  private final ArtifactStore artifacts;
  private final Inspector inspector;
  private final ReplicaSet replicas;
  private final ReplicaServices services;
  private final SnapshotServer snapshotServer;
  private final StateOperations stateOperations;
  private final DataUpgrade upgrade;
  private final DiskReconciler disk;
  private final ArchiveRepair archiveRepair;
  private final ShadowRuns shadows;
  private final AssignmentStore<WorkerAssignment, IndexedAssignment> assignments;
  private final AssignmentUpdate.Factory updates;
  private final HoldingTracker holdingTracker = new HoldingTracker();
  private final RouteIndex.Cache routeIndexes = new RouteIndex.Cache();
  private final StatusReporter reporter;

  private volatile boolean isPauseMasked = true;

  public Worker(Environment environment, Topology topology) {
    this(environment, topology, IncrementalPolicy.DEFAULT);
  }

  public Worker(Environment environment, Topology topology, IncrementalPolicy incrementalPolicy) {
    artifacts = new ArtifactStore(environment, topology.getNames(NodeRole.MANAGER));
    CodeCache codeCache = new CodeCache(environment.scheduler(), artifacts);
    inspector = new Inspector(environment, codeCache);
    replicas = new ReplicaSet(environment, codeCache, incrementalPolicy, this::scheduleReport);
    services = replicas.getServices();
    snapshotServer = new SnapshotServer(environment, replicas, services.store(), services.pacer());
    stateOperations =
        new StateOperations(
            environment,
            new ExportCopier(
                environment,
                replicas,
                replicas::findRoute,
                services.epochs()::getTiming,
                services.store(),
                services.snapshotClient()),
            services.store(),
            services.savedStates(),
            services.pacer());
    shadows = new ShadowRuns(services);
    archiveRepair =
        new ArchiveRepair(
            environment,
            topology.getNames(NodeRole.WORKER),
            services.store(),
            services.snapshotClient());
    upgrade = new DataUpgrade(environment, services.store());
    disk = new DiskReconciler(replicas, archiveRepair);
    updates = new AssignmentUpdate.Factory(environment.nodeName());
    assignments =
        new AssignmentStore<>(
            environment, new WorkerAssembler(), this::indexAssignment, this::applyAssignment);
    reporter =
        new StatusReporter(
            environment, replicas, assignments::getAppliedVersion, this::listPendingArchiveSources);
  }

  @Override
  public void start() throws IOException {
    Scheduler scheduler = services.environment().scheduler();
    artifacts.start();
    services.store().load();
    services.store().verifySnapshots(services.pacer(), snapshotServer::hasReaders);
    services.hub().start();
    services.pacer().start();
    scheduler.execute(Scheduler.Executor.COMPUTE, WarmUp::linkEngine, () -> {});
    scheduleCheck(CHECK_INTERVAL_NS, this::checkTimeouts);
    scheduleCheck(DISK_CHECK_INTERVAL_NS, disk::startPeriodicCheck);
    scheduleCheck(DISK_CHECK_INTERVAL_NS, stateOperations::deleteObsoleteStates);
    scheduleCheck(DISK_CHECK_INTERVAL_NS, archiveRepair::retryPendingSources);
    scheduleCheck(ARCHIVE_CHECK_INTERVAL_NS, archiveRepair::startPeriodicPass);
    upgrade.detectEarlierRelease();
    archiveRepair.loadMarker();
    if (services.store().getArchive().hasFiles()) {
      disk.announcer.announceArchive();
    }
    assignments.load();
  }

  @Override
  public void handleMessage(String sender, Message message) {
    switch (message) {
      case StreamMessage streamMessage -> services.hub().handleMessage(sender, streamMessage);
      case ArtifactMessage.Reply reply -> artifacts.handleReply(sender, reply);
      case AssignmentMessage.Update update -> assignments.handleUpdate(sender, update);
      case WorkerCommand command -> handleCommand(sender, command);
      case TransferMessage.Request request -> snapshotServer.handleRequest(sender, request);
      case TransferMessage.Reply reply -> services.snapshotClient().handleReply(sender, reply);
      case TransferMessage.CheckArchive request -> archiveRepair.handleRequest(sender, request);
      case TransferMessage.ArchiveChecked reply -> disk.announcer.handleReply(sender, reply);
      case WorkerPeerMessage.FetchRehearsal request ->
          replicas.getPreparations().handleFetch(sender, request);
      case WorkerPeerMessage.RehearsalReply reply -> replicas.getPreparations().handleReply(reply);
      default ->
          LOGGER.warn(
              "Ignoring {} from {}: it is not for a worker", message.getClass().getName(), sender);
    }
  }

  @Override
  public boolean finishTurn() {
    boolean hasFurtherSteps = services.jobs().runSlice(services.hub().getMaxStepNs());
    services.snapshotClient().flush();
    return services.hub().flush(hasFurtherSteps) || services.jobs().hasWork();
  }

  @Override
  public boolean isPauseMasked() {
    return isPauseMasked;
  }

  @Override
  public boolean isWarm() {
    return services.hub().isWarm();
  }

  /** Returns the states that no step is using, for the simulator to corrupt. */
  public List<State> listIdleStates() {
    return replicas.listIdleStates();
  }

  private List<String> listPendingArchiveSources() {
    List<String> sources = archiveRepair.getPendingSources();
    return disk.announcer.isConfirmed()
        ? sources
        : Stream.concat(sources.stream(), Stream.of(services.environment().nodeName())).toList();
  }

  private void handleCommand(String manager, WorkerCommand command) {
    switch (command) {
      case WorkerCommand.Inspect inspect -> inspector.handleInspect(manager, inspect);

      case WorkerCommand.StateRequest request -> stateOperations.handleRequest(manager, request);
      case WorkerCommand.StartShadow start -> shadows.startRun(start.plan());
      case WorkerCommand.PollShadow poll -> shadows.handlePoll(manager, poll.id());
      case WorkerCommand.StopShadow stop -> shadows.stopRun(stop.id());
      case WorkerCommand.Poll poll -> {
        isPauseMasked = poll.isPauseMasked();
        if (poll.isClusterNew()) {
          archiveRepair.skipPendingSources();
        }
        reporter.handlePoll(manager, poll);
      }
    }
  }

  /** Runs off the event loop, and deletes the JARs that the assignment no longer names. */
  private IndexedAssignment indexAssignment(WorkerAssignment assignment) throws IOException {
    HoldingTracker.Update holdings = holdingTracker.compareAssignment(assignment);
    artifacts.retain(holdingTracker.getArtifactSha256s());
    return new IndexedAssignment(
        updates.createUpdate(assignment, routeIndexes.getIndex(assignment.routes())), holdings);
  }

  private void applyAssignment(IndexedAssignment indexed) {
    replicas.applyUpdate(indexed.update());
    upgrade.convertFiles(indexed.update().getAssignment());
    disk.applyHoldings(indexed.holdings());
    scheduleReport();
  }

  private void scheduleReport() {
    reporter.scheduleReport();
  }

  /** Runs {@code check} periodically, but not ahead of a live step. */
  private void scheduleCheck(long intervalNs, Runnable check) {
    services
        .environment()
        .scheduler()
        .scheduleRepeating(intervalNs, () -> services.jobs().scheduleBookkeeping(check));
  }

  private void checkTimeouts() {
    long nowNs = services.environment().clock().getMonotonicNs();
    services.watchList().declareLostOutputsExpired();
    replicas.checkTimeouts();
    snapshotServer.checkTimeouts(nowNs);
    shadows.checkTimeouts(nowNs);
    services.snapshotClient().checkTimeouts(nowNs);
    services
        .environment()
        .scheduler()
        .execute(
            Scheduler.Executor.BULK, () -> FreedMemory.release(MEMORY_RELEASE_BYTES), () -> {});
  }
}
