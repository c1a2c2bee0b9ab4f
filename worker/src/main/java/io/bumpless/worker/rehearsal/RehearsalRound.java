package io.bumpless.worker.rehearsal;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.collections.IntArrayList;

/**
 * Runs one pass over the tasks of a {@link PreparationPlan}, in batches. A task starts once its
 * producers' outputs are available, its live inputs have arrived and its replica is ready. Each
 * event visits only the tasks that waited for it.
 */
final class RehearsalRound {
  /** The second batch keeps the executor busy while the event loop runs a tick. */
  private static final int MAX_RUNNING_BATCH_COUNT = 2;

  /** Bounds a slice in which few tasks can start. */
  private static final int MAX_VISITS_PER_SLICE = 256;

  /** Each timeout check asks peers for the outputs of at most this many unready replicas. */
  private static final int MAX_SUBSTITUTED_COUNT = 256;

  private final ReplicaServices services;
  private final ReplicaDirectory replicas;
  private final PreparationPlan plan;
  private final RehearsalExchange exchange;
  private final RehearsalResults results;
  private final Runnable onProgress;
  private final Runnable sliceAction = this::runSlice;

  /** By task index, the count of inputs whose rehearsed values are not available. */
  private final int[] missingInputCounts;

  private final Queue<RehearsalTask> readyTasks = new ArrayDeque<>();
  private final List<RehearsalTask> tasksAwaitingLiveInputs = new ArrayList<>();
  private final Map<Integer, List<RehearsalTask>> blockedTasksByStream = new LinkedHashMap<>();
  private final Map<Integer, RecentInputs> liveInputsByRegion = new HashMap<>();

  /** The inputs of the tasks whose first run has shown that they need their running inputs. */
  private final Map<RehearsalTask, RecentInputs> runningInputsByTask = new HashMap<>();

  private int runningBatchCount;
  private boolean isClosed;

  /** {@code onProgress} runs after each batch. */
  RehearsalRound(
      ReplicaServices services,
      ReplicaDirectory replicas,
      PreparationPlan plan,
      RehearsalExchange exchange,
      RehearsalResults results,
      Runnable onProgress) {
    this.services = services;
    this.replicas = replicas;
    this.plan = plan;
    this.exchange = exchange;
    this.results = results;
    this.onProgress = onProgress;
    missingInputCounts = new int[plan.tasks.size()];
    for (int index = 0; index < missingInputCounts.length; index++) {
      RehearsalTask task = plan.tasks.get(index);
      for (int producerId : task.producerIdsByInput().values()) {
        missingInputCounts[index] += exchange.isAvailable(producerId) ? 0 : 1;
      }
      enqueueIfComplete(index);
    }
    exchange.fetchOutputs(plan.remoteProducerIds);
    plan.liveInputIdsByRegion.keySet().stream()
        .filter(regionId -> replicas.findCurrentTick(regionId) != Replica.UNKNOWN_TICK)
        .forEach(this::getLiveInputs);
  }

  /** Starts no further batch. Those that run still add their results. */
  void close() {
    isClosed = true;
  }

  /** Returns true if nothing runs, and some task waits for its own replica. */
  boolean isBlocked() {
    return runningBatchCount == 0 && readyTasks.isEmpty() && !blockedTasksByStream.isEmpty();
  }

  void addOutputs(List<WorkerPeerMessage.RehearsedOutputs> received) {
    received.stream()
        .filter(exchange::addOutputs)
        .forEach(outputs -> releaseConsumers(outputs.streamId()));
  }

  private void releaseConsumers(int producerId) {
    IntArrayList taskIndexes = plan.consumersByProducer.get(producerId);
    for (int position = 0; taskIndexes != null && position < taskIndexes.size(); position++) {
      missingInputCounts[taskIndexes.getInt(position)]--;
      enqueueIfComplete(taskIndexes.getInt(position));
    }
  }

  void handleReplicaChange(int streamId) {
    List<RehearsalTask> tasks =
        blockedTasksByStream.isEmpty() ? null : blockedTasksByStream.remove(streamId);
    if (tasks != null) {
      tasks.forEach(this::enqueueTask);
    }
  }

  /** Repeats the requests for outputs. Consumers do not wait long for an unready local producer. */
  void checkTimeouts() {
    if (results.hasFailed()) {
      return;
    }
    exchange.fetchOutputs(plan.remoteProducerIds);
    List<Integer> blockedIds = List.copyOf(blockedTasksByStream.keySet());
    exchange.fetchOutputs(
        blockedIds.stream()
            .filter(id -> plan.consumersByProducer.containsKey(id) && !exchange.isAvailable(id))
            .limit(MAX_SUBSTITUTED_COUNT)
            .toList());
    blockedIds.forEach(this::handleReplicaChange);
  }

  private void enqueueIfComplete(int taskIndex) {
    RehearsalTask task = plan.tasks.get(taskIndex);
    boolean isFinished =
        results.hasPassed(task) && (!task.sharesOutputs() || exchange.isAvailable(task.streamId()));
    if (missingInputCounts[taskIndex] == 0 && !isFinished) {
      enqueueTask(task);
    }
  }

  private void enqueueTask(RehearsalTask task) {
    if (readyTasks.isEmpty()) {
      scheduleSlice();
    }
    readyTasks.add(task);
  }

  private void scheduleSlice() {
    services.jobs().scheduleBookkeeping(sliceAction);
  }

  /** After the activation, no verdict matters any more. */
  private boolean isEnded() {
    return isClosed
        || results.hasFailed()
        || services.epochs().getActivationTick(plan.epoch) != Epoch.NOT_ACTIVATED;
  }

  private void runSlice() {
    if (isEnded() || runningBatchCount >= MAX_RUNNING_BATCH_COUNT) {
      return;
    }
    RehearsalBatch batch = new RehearsalBatch();
    for (int count = 0;
        count < MAX_VISITS_PER_SLICE && !batch.isFull() && !readyTasks.isEmpty();
        count++) {
      addIfReady(readyTasks.remove(), batch);
    }
    submitBatch(batch);
    if (!readyTasks.isEmpty()) {
      scheduleSlice();
    } else if (isBlocked()) {
      onProgress.run();
    }
  }

  private void addIfReady(RehearsalTask task, RehearsalBatch batch) {
    Replica replica = replicas.findReplica(task.streamId());
    if (replica != null && replica.isStepping()) {
      replicas.runBetweenTicks(task.streamId(), () -> runAlone(task));
      return;
    }
    if (replica == null || !ReplicaRehearsal.isReady(task, replica)) {
      blockedTasksByStream.computeIfAbsent(task.streamId(), _ -> new ArrayList<>()).add(task);
      return;
    }
    RecentInputs running = runningInputsByTask.isEmpty() ? null : runningInputsByTask.get(task);
    RecentInputs live =
        running == null && task.readsLiveInputs() ? getLiveInputs(task.regionId()) : running;
    if (live != null && !live.isComplete()) {
      tasksAwaitingLiveInputs.add(task);
      return;
    }
    Map<Integer, RehearsalExchange.Slot> slotsByInput = new HashMap<>();
    task.producerIdsByInput()
        .forEach((inputId, producerId) -> slotsByInput.put(inputId, exchange.getSlot(producerId)));
    // The executor runs its tasks in order, so the consumers can follow at once.
    boolean fillsSlot = task.sharesOutputs() && exchange.markAvailable(task.streamId());
    batch.addRehearsal(
        new ReplicaRehearsal(
            task,
            replica,
            chooseFirstTick(task, replica),
            new ReplicaRehearsal.Sources(
                slotsByInput,
                live,
                exchange.isScreening()
                    ? ReplicaRehearsal.InputLevel.CHANGED
                    : running == null
                        ? ReplicaRehearsal.InputLevel.CONTROL
                        : ReplicaRehearsal.InputLevel.RUNNING)),
        fillsSlot ? exchange.getSlot(task.streamId()) : null);
    if (fillsSlot) {
      releaseConsumers(task.streamId());
    }
  }

  /** A replica that is always stepping is between ticks only for this moment. */
  private void runAlone(RehearsalTask task) {
    if (!isEnded()) {
      RehearsalBatch batch = new RehearsalBatch();
      addIfReady(task, batch);
      submitBatch(batch);
    }
  }

  private void submitBatch(RehearsalBatch batch) {
    if (!batch.isEmpty()) {
      runningBatchCount++;
      Environment environment = services.environment();
      environment
          .scheduler()
          .execute(
              Scheduler.Executor.COMPUTE,
              () -> batch.run(results.isAborted, environment.clock()::getThreadCpuNs),
              () -> finishBatch(batch));
    }
  }

  private void finishBatch(RehearsalBatch batch) {
    runningBatchCount--;
    batch.forEachResult(
        (task, result) -> {
          if (!result.isInconclusive()) {
            results.addResult(task, result);
          } else if (exchange.isScreening()) {
            results.requestControl();
          } else {
            repeatWithRunningInputs(task);
          }
        });
    exchange.publishOutputs(batch.listSharedStreamIds());
    submitBatch(batch.createRemainder());
    scheduleSlice();
    onProgress.run();
  }

  /** Few consumers ever reject an input, so only those fetch what they read in operation. */
  private void repeatWithRunningInputs(RehearsalTask task) {
    Set<Integer> streamIds = new TreeSet<>(task.runningInputIds());
    task.listLiveInputIds().forEach(streamIds::add);
    runningInputsByTask.put(task, fetchRecentInputs(streamIds, task.regionId()));
    enqueueTask(task);
  }

  private RecentInputs getLiveInputs(int regionId) {
    return liveInputsByRegion.computeIfAbsent(
        regionId,
        _ -> fetchRecentInputs(requireNonNull(plan.liveInputIdsByRegion.get(regionId)), regionId));
  }

  private RecentInputs fetchRecentInputs(Set<Integer> streamIds, int regionId) {
    return new RecentInputs(
        services,
        streamIds,
        chooseLiveEndTick(regionId),
        () -> {
          tasksAwaitingLiveInputs.forEach(this::enqueueTask);
          tasksAwaitingLiveInputs.clear();
        });
  }

  /**
   * The live values must show the last applied change, which a delayed input does one tick late.
   */
  private long chooseLiveEndTick(int regionId) {
    long tick = replicas.findCurrentTick(regionId);
    return tick == Replica.UNKNOWN_TICK
        ? tick
        : Math.max(tick, Math.min(tick, plan.lastActivationTick) + 2);
  }

  private long chooseFirstTick(RehearsalTask task, Replica replica) {
    long tick = replica.getNextTick();
    tick = tick == Replica.UNKNOWN_TICK ? replicas.findCurrentTick(task.regionId()) : tick;
    return tick == Replica.UNKNOWN_TICK
        ? services.epochs().getTiming().getTickAt(services.environment().clock().getUnixUs())
        : tick;
  }
}
