package io.bumpless.worker.fragment;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.StepRate;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import io.bumpless.stream.Frame;
import io.bumpless.stream.Subscription;
import io.bumpless.stream.SubscriptionSet;
import io.bumpless.worker.replica.EpochTable;
import io.bumpless.worker.replica.RecoveryPath;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.replica.ReplicaState;
import io.bumpless.worker.replica.TickCursor;
import io.bumpless.worker.scheduling.Job;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replicas that step each tick together: it waits for its input frames, runs its {@link Program},
 * and publishes one frame. It never times an input out, so all replicas compute the same bytes.
 *
 * <p>It owns no state, so a swap, a split or a merge only replaces fragments between two ticks.
 */
public final class Fragment extends Job {

  private final ReplicaServices services;
  private final FragmentHost host;
  private final List<ReplicaRevision> revisions;
  private final Replica[] replicas;
  private final Set<Integer> inputStreamIds = new TreeSet<>();
  private final int firstStreamId;
  private final long newestRevisionEpoch;
  private final long wcetUs;
  private final boolean stepsWhenAbsent;

  /** A slow component is a fragment of its own. */
  private final StepRate rate;

  private WorkerAssignment.FragmentPlan plan;
  private FragmentInputs inputs;

  /** It exists together with {@link #cursor}. */
  private @Nullable Program program;

  private @Nullable TickCursor cursor;
  private @Nullable FragmentOutputs outputs;
  private @Nullable CheckpointTask checkpointTask;
  private long nextTick;
  private long endTick;
  private long readyEndTick;
  private long maxLiveBacklogTicks;
  private long lastCheckedTick;
  private boolean isLive;
  private boolean isStepping;
  private boolean isClosed;

  /**
   * {@code predecessor} is a closing fragment at the same tick, whose subscriptions this one may
   * take over.
   */
  Fragment(
      ReplicaServices services,
      FragmentHost host,
      WorkerAssignment.FragmentPlan plan,
      List<ReplicaRevision> revisions,
      long firstTick,
      @Nullable Fragment predecessor) {
    this.services = services;
    this.host = host;
    this.plan = plan;
    this.revisions = revisions;
    nextTick = firstTick;
    replicas = revisions.stream().map(ReplicaRevision::getReplica).toArray(Replica[]::new);
    firstStreamId = replicas[0].getStreamId();
    revisions.forEach(revision -> inputStreamIds.addAll(revision.getInputStreamIds()));
    revisions.forEach(revision -> inputStreamIds.remove(revision.getReplica().getStreamId()));
    newestRevisionEpoch =
        revisions.stream().mapToLong(ReplicaRevision::getEpoch).max().orElseThrow();
    List<ComponentDefinition> definitions =
        revisions.stream().map(revision -> requireNonNull(revision.getDefinition())).toList();
    wcetUs = definitions.stream().mapToLong(ComponentDefinition::computeMeanStepUs).sum();
    rate = definitions.getFirst().rate();
    stepsWhenAbsent = definitions.stream().anyMatch(ComponentDefinition::stepWhenAbsent);
    inputs = subscribe(predecessor == null ? null : predecessor.inputs.set);
  }

  public List<Replica> getReplicas() {
    return Arrays.asList(replicas);
  }

  /** Returns {@link Replica#UNKNOWN_TICK} until the fragment's first epoch is activated. */
  public long getNextTick() {
    return nextTick;
  }

  /** Returns the count of ticks whose inputs wait to be stepped. */
  public long getBacklogTicks() {
    return Math.max(0, Math.min(endTick, inputs.getEndTick()) - nextTick);
  }

  /** Returns true if the fragment has no backlog, and has stepped since the previous call. */
  public boolean checkProgress() {
    boolean hasStepped = nextTick != lastCheckedTick;
    lastCheckedTick = nextTick;
    return isLive && (hasStepped || (isInSlowStep() && getBacklogTicks() <= maxLiveBacklogTicks));
  }

  /** Returns true while a slow component steps, which may take many ticks. */
  public boolean isInSlowStep() {
    return isStepping && rate.hasLongPeriod();
  }

  /** Returns true between the start of a tick and its end. */
  public boolean isStepping() {
    return isStepping;
  }

  /** Returns the mean declared time of one tick. */
  public long getWcetUs() {
    return wcetUs;
  }

  /** Returns the inputs of the next tick that their publishers have discarded. */
  public List<Subscription> findExpiredInputs() {
    return nextTick < endTick ? inputs.findExpired(nextTick) : List.of();
  }

  /**
   * Asks for the frames of the next tick again if they cannot be stepped, because this pipeline may
   * have corrupted one.
   */
  public void refetchInvalidInputs() {
    if (!isStepping && getBacklogTicks() > 0 && !isValidEpoch(inputs.readFrames(nextTick))) {
      services.countPath(RecoveryPath.INVALID_INPUT_REFETCHED);
      inputs.set.getSubscriptions().forEach(subscription -> subscription.restartAt(nextTick));
    }
  }

  /** Follows a new assignment. The fragment must be between two ticks. */
  void applyPlan(WorkerAssignment.FragmentPlan newPlan) {
    plan = newPlan;
    if (!inputs.set.hasCurrentRoutes(getPipeline())) {
      inputs = subscribe(inputs.set);
      discardProgram();
    }
    if (program != null && !program.isCompiledFrom(revisions)) {
      discardProgram();
    }
    if (outputs != null && !outputs.hasExportedSlots(findExportedSlots())) {
      finishOutputs();
    }
  }

  /** Takes the activation ticks that are known now, and queues the fragment if it is ready. */
  void updateTicks() {
    EpochTable epochs = services.epochs();
    long haltTick = replicas[0].getPlan().getHaltTick();
    endTick = Math.min(epochs.getActivationTick(plan.endEpoch()) - 1, haltTick) + 1;
    maxLiveBacklogTicks =
        2 + rate.countSlackTicks() + epochs.getTiming().countTicks(epochs.getTiming().deadlineUs());
    if (nextTick == Replica.UNKNOWN_TICK) {
      nextTick = epochs.getActivationTick(plan.firstEpoch());
      seekInputs(inputs.set);
    }
    finishCheckpointAtEnd();
    scheduleIfReady();
  }

  List<ReplicaRevision> getRevisions() {
    return revisions;
  }

  long getFirstEpoch() {
    return plan.firstEpoch();
  }

  void close() {
    isClosed = true;
    finishCheckpoint();
    inputs.set.close();
    finishOutputs();
  }

  @Override
  protected long getTick() {
    return nextTick;
  }

  @Override
  protected long getPriority() {
    return plan.priority();
  }

  @Override
  protected StepRate getRate() {
    return rate;
  }

  @Override
  protected boolean isLive() {
    return !host.isTemporary() && (program == null ? areReplicasLive() : isLive);
  }

  @Override
  protected boolean startTick() {
    if (isStepping) {
      return true;
    }
    // A replica that gives up its state withdraws the outputs, and the program still refers to that
    // state.
    if (outputs != null && outputs.isWithdrawn()) {
      finishOutputs();
    }
    if (cursor != null && cursor.isClosed()) {
      discardProgram();
    }
    if (isClosed
        || nextTick >= endTick
        || !host.mayStartTick(this, isLive() && !hasDetachedTicks() && !rate.hasLongPeriod())
        || host.isRetryDeferred(this)
        || (host.isTemporary() && outputs != null && outputs.isFull())) {
      return false;
    }
    finishCheckpoint();
    long epoch = inputs.readFrames(nextTick);
    if (!isValidEpoch(epoch) || (program == null && !compileProgram())) {
      return false;
    }
    long rangeEndTick = inputs.getRangeEndTick();
    requireNonNull(program)
        .start(
            nextTick,
            rangeEndTick == nextTick + 1 ? rangeEndTick : limitRange(rangeEndTick),
            epoch);
    isStepping = true;
    requireNonNull(cursor).startTick();
    traceEvent(EventKind.FRAGMENT_STARTED, nextTick, nextTick + 1);

    return true;
  }

  @Override
  protected long getNextStepNs() {
    return rate.hasLongPeriod() ? 0 : requireNonNull(program).getNextStepNs();
  }

  @Override
  protected Runnable prepareSteps(long endNs) {
    requireNonNull(program).setSliceEndNs(endNs);
    return program;
  }

  @Override
  protected boolean hasOverrun() {
    return requireNonNull(program).hasOverrun();
  }

  @Override
  protected boolean hasComputed() {
    return requireNonNull(program).hasComputed();
  }

  @Override
  protected boolean isTickComplete() {
    return requireNonNull(program).isComplete();
  }

  @Override
  protected void finishSteps() {
    Program finished = requireNonNull(program);
    Frame frame = finished.getOutputs();
    isStepping = false;
    if (finished.hasCrashed()) {
      host.recordCrash(replicas[finished.getCompletedStepCount()], nextTick);
    }
    if (finished.hasCrashed() || requireNonNull(outputs).isWithdrawn()) {
      TickCursor abandoned = requireNonNull(cursor);
      finishOutputs();
      abandoned.abandonTick();
    } else {
      publishFrame(frame);
    }
    finished.releaseOutputs();
    host.handleTickEnd(this);
  }

  private void publishFrame(Frame frame) {
    traceEvent(EventKind.FRAGMENT_FINISHED, nextTick, frame.getEndTick());
    requireNonNull(program).recordTick();
    nextTick = frame.getEndTick();
    requireNonNull(outputs).publishFrame(frame, services.hub().getBufferPool());
    services.hub().deliverLocalFrames();
    inputs.release(nextTick);
    requireNonNull(cursor).finishTick(frame);
    if (!host.isTemporary()) {
      writeDueSnapshots(nextTick - 1);
    }
    if (isLive != (getBacklogTicks() <= (isLive ? maxLiveBacklogTicks : 0))) {
      isLive = !isLive;
      requireNonNull(cursor).setLive(isLive);
      if (isLive) {
        host.handleProgress();
      }
    }
    if (nextTick >= endTick) {
      host.handleFragmentEnd(this);
    }
    scheduleIfReady();
  }

  private void writeDueSnapshots(long tick) {
    WorkerAssignment.CheckpointSchedule schedule = host.getPlan().checkpoints();
    if (tick == replicas[0].getPlan().getHaltTick()) {
      getReplicas().forEach(replica -> replica.getHaltReporter().writeSnapshot());
    } else if (tick == schedule.getLastTick(tick)) {
      checkpointTask = new CheckpointTask(services, replicas, tick, schedule);
      services.jobs().scheduleBookkeeping(checkpointTask);
      finishCheckpointAtEnd();
    }
  }

  /** After the last tick, another fragment may take the states at any time. */
  private void finishCheckpointAtEnd() {
    if (nextTick >= endTick) {
      finishCheckpoint();
    }
  }

  private void finishCheckpoint() {
    if (checkpointTask != null) {
      checkpointTask.finish();
      checkpointTask = null;
    }
  }

  private void scheduleIfReady() {
    long backlogTicks = getBacklogTicks();
    if (backlogTicks > 0) {
      traceEvent(
          EventKind.FRAGMENT_READY, Math.max(nextTick, readyEndTick), nextTick + backlogTicks);
      readyEndTick = nextTick + backlogTicks;
      services.jobs().scheduleJob(this);
    }
  }

  /** No cycle waits for a slow component, whose times would make its worker look late. */
  private void traceEvent(EventKind kind, long fromTick, long toTick) {
    if (!rate.hasLongPeriod()) {
      services
          .environment()
          .tracer()
          .recordRange(kind, firstStreamId, fromTick, toTick, Tracer.NO_PEER);
    }
  }

  /** Each step must run the revision that belongs to the epoch of its inputs. */
  private boolean isValidEpoch(long epoch) {
    return epoch >= Math.max(plan.firstEpoch(), newestRevisionEpoch)
        && epoch < plan.endEpoch()
        && host.isPlanned(this, epoch);
  }

  /**
   * Returns the end of the ticks without inputs that one run can cover. It stops where the states
   * are needed.
   */
  private long limitRange(long rangeEndTick) {
    long lastTick = stepsWhenAbsent ? nextTick : Math.min(rangeEndTick, endTick) - 1;
    if (rate.hasLongPeriod()) {
      lastTick = Math.clamp(rate.findReleaseTick(nextTick) - 1, nextTick, lastTick);
    }
    long checkpointTick = host.getPlan().checkpoints().getLastTick(lastTick);
    lastTick = checkpointTick >= nextTick ? checkpointTick : lastTick;
    return Math.min(lastTick, requireNonNull(cursor).findFirstSnapshotTick()) + 1;
  }

  private boolean compileProgram() {
    for (ReplicaRevision revision : revisions) {
      if (!revision.getReplica().enterRevision(revision, nextTick)) {
        return false;
      }
    }
    program =
        new Program(
            services.environment().clock(),
            services.hub().getBufferPool(),
            revisions,
            inputs,
            nextTick);
    isLive = areReplicasLive();
    cursor =
        services.watchList().openCursor(getReplicas(), host.getPlan().regionId(), nextTick, isLive);
    if (outputs == null) {
      outputs =
          new FragmentOutputs(services.outputLogs(), getReplicas(), findExportedSlots(), nextTick);
    }
    return true;
  }

  private void finishOutputs() {
    if (outputs != null) {
      outputs.finish();
    }
    outputs = null;
    discardProgram();
  }

  private void discardProgram() {
    if (cursor != null) {
      cursor.close();
    }
    cursor = null;
    program = null;
  }

  private boolean areReplicasLive() {
    return Arrays.stream(replicas)
        .allMatch(replica -> replica.getReplicaState() == ReplicaState.LIVE);
  }

  /** A consumer that is added later gets a slow output that is not due yet. */
  private int[] findExportedSlots() {
    return IntStream.range(0, replicas.length)
        .filter(
            slot ->
                host.isTemporary() || rate.hasLongPeriod() || replicas[slot].getPlan().isExported())
        .toArray();
  }

  private int getPipeline() {
    return services.hub().getRoute(firstStreamId).getPipeline(services.environment().nodeName());
  }

  private FragmentInputs subscribe(@Nullable SubscriptionSet previous) {
    Subscription.Start start = new Subscription.Start(nextTick, plan.firstEpoch(), false);
    SubscriptionSet set =
        new SubscriptionSet(
            services.hub(), inputStreamIds, start, getPipeline(), this::scheduleIfReady, previous);
    seekInputs(set);
    return new FragmentInputs(set, revisions);
  }

  private void seekInputs(SubscriptionSet set) {
    if (nextTick != Replica.UNKNOWN_TICK) {
      set.getSubscriptions().forEach(subscription -> subscription.seek(nextTick));
    }
  }
}
