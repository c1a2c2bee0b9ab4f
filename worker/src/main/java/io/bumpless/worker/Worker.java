package io.bumpless.worker;

import io.bumpless.engine.WarmUp;
import io.bumpless.engine.memory.FreedMemory;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.storage.AssignmentStore;
import io.bumpless.worker.assignment.AssignmentDecoder;
import io.bumpless.worker.assignment.AssignmentUpdate;
import io.bumpless.worker.code.ArtifactStore;
import io.bumpless.worker.code.CodeCache;
import io.bumpless.worker.code.Inspector;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.replica.ReplicaSet;
import io.bumpless.worker.scheduling.FlushPolicy;
import io.bumpless.worker.scheduling.StepScheduler;
import io.bumpless.worker.snapshot.SnapshotService;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker role: it runs the replicas that its assignment names. There is no leader among
 * replicas and no failover, so a worker never waits for another one that has failed.
 */
public final class Worker implements Role {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);
  private static final long MEMORY_RELEASE_INTERVAL_NS = 250_000_000;
  private static final long MEMORY_RELEASE_BYTES = 128 << 20;

  private final ArtifactStore artifacts;
  private final Inspector inspector;
  private final ReplicaSet replicas;
  private final ReplicaServices services;
  private final AssignmentStore<AssignmentUpdate> assignments;
  private final StatusReporter reporter;
  private final FlushPolicy flushPolicy;
  private boolean hasBacklog;

  public Worker(Environment environment, Topology topology) {
    artifacts = new ArtifactStore(environment, topology.getNames(NodeRole.MANAGER));
    CodeCache codeCache = new CodeCache(environment.scheduler(), artifacts);
    inspector = new Inspector(environment.transport(), codeCache);
    replicas = new ReplicaSet(environment, codeCache);
    services = replicas.getServices();
    assignments =
        new AssignmentStore<>(
            environment,
            new AssignmentDecoder(environment.nodeName(), artifacts)::decode,
            this::applyAssignment);
    flushPolicy = new FlushPolicy(environment.scheduler());
    reporter = new StatusReporter(environment, replicas, assignments::getAppliedVersion);
  }

  @Override
  public void start() throws IOException {
    replicas.start();
    services
        .environment()
        .scheduler()
        .execute(Scheduler.Lane.COMPUTE, WarmUp::linkEngine, () -> {});
    releaseFreedMemory();
    assignments.load();
  }

  @Override
  public void handleMessage(String sender, Message message) {
    switch (message) {
      case StreamMessage streamMessage -> services.hub().handleMessage(sender, streamMessage);
      case WorkerCommand command -> handleCommand(sender, command);
      case WorkerPeerMessage peerMessage -> handlePeerMessage(sender, peerMessage);
      default ->
          LOGGER.warn(
              "Ignoring {} from {}: it is not for a worker", message.getClass().getName(), sender);
    }
  }

  @Override
  public boolean finishTurn() {
    StepScheduler steps = services.stepScheduler();
    boolean hasLiveSteps = steps.hasLiveSteps();
    boolean hasBackgroundWork =
        !hasLiveSteps && (steps.hasReadySteps() || !services.deferredWork().isEmpty());
    steps.runSlice();
    if (!services.deferredWork().isEmpty()) {
      services.deferredWork().runSlice();
      reporter.scheduleReport();
    }
    services.snapshots().flush();
    if (services.hub().isHoldingBatches()
        || flushPolicy.finishTurn(hasLiveSteps || hasBacklog, hasBackgroundWork)) {
      hasBacklog = services.hub().flush();
    }
    return hasBacklog || steps.hasReadySteps() || !services.deferredWork().isEmpty();
  }

  @Override
  public boolean isWarm() {
    return services.hub().isWarm();
  }

  private void handleCommand(String manager, WorkerCommand command) {
    switch (command) {
      case WorkerCommand.Assign(long version, byte[] assignment) ->
          assignments.receive(version, assignment);
      case WorkerCommand.Inspect inspect -> inspector.handleInspect(manager, inspect);
      case WorkerCommand.StateRequest request ->
          services.snapshots().handleStateRequest(manager, request);
      case WorkerCommand.ArtifactChunk chunk -> artifacts.handleChunk(chunk);
      case WorkerCommand.RejectSnapshot verdict -> replicas.handleRejectSnapshot(verdict);
      case WorkerCommand.RecomputeSnapshot verdict -> replicas.handleRecomputeSnapshot(verdict);
      case WorkerCommand.Poll(long sequence, var cuts) -> {
        if (!cuts.isEmpty()) {
          replicas.applyCuts(cuts);
        }
        reporter.handlePoll(manager, sequence);
      }
    }
  }

  private void handlePeerMessage(String sender, WorkerPeerMessage message) {
    SnapshotService snapshots = services.snapshots();
    switch (message) {
      case WorkerPeerMessage.FindSnapshots(var queries) ->
          snapshots.getServer().handleFind(sender, queries);
      case WorkerPeerMessage.SnapshotsFound(var answers) ->
          snapshots.getFinder().handleAnswers(sender, answers);
      case WorkerPeerMessage.ReadSnapshot request ->
          snapshots.getServer().handleRead(sender, request);
      case WorkerPeerMessage.SnapshotChunk chunk ->
          snapshots.getDownloader().handleChunk(sender, chunk);
      case WorkerPeerMessage.SnapshotUnavailable(long transferId) ->
          snapshots.getDownloader().handleUnavailable(sender, transferId);
      case WorkerPeerMessage.CloseSnapshot(long transferId) ->
          snapshots.getServer().closeUpload(transferId);
      case WorkerPeerMessage.FetchRehearsal request ->
          replicas.handleFetchRehearsal(sender, request);
      case WorkerPeerMessage.RehearsalOutputs outputs -> replicas.handleRehearsalOutputs(outputs);
    }
  }

  /** Unmaps discarded states in the background, because gigabytes take longer than a period. */
  private void releaseFreedMemory() {
    services
        .environment()
        .scheduler()
        .scheduleRepeating(
            MEMORY_RELEASE_INTERVAL_NS,
            () ->
                services
                    .environment()
                    .scheduler()
                    .execute(
                        Scheduler.Lane.BULK,
                        () -> FreedMemory.release(MEMORY_RELEASE_BYTES),
                        () -> {}));
  }

  private void applyAssignment(AssignmentUpdate update) {
    services.snapshots().getStore().getArchive().setRateHz(update.assignment().timing().rateHz());
    replicas.applyAssignment(update);
    reporter.scheduleReport();
  }
}
