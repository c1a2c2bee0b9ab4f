package io.bumpless.protocol;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Since;
import io.bumpless.model.Timing;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of the cluster's desired state.
 *
 * @param latestEpoch the assignment describes every epoch up to this one that can still activate
 * @param epochs every epoch that a revision, fragment or preparation names
 * @param routes the publishers of every stream that this worker reads or computes
 * @param savedStates the imports and restore points that this worker stores
 */
public record WorkerAssignment(
    Timing timing,
    long latestEpoch,
    List<Epoch> epochs,
    List<RegionPlan> regions,
    List<StreamRoute> routes,
    List<SavedStatePlan> savedStates) {
  /** A snapshot or saved state that each of {@code holders} keeps on disk. */
  public record SavedStatePlan(TransferMessage.Selector selector, List<String> holders) {}

  /**
   * The part of one region that a worker runs or stores.
   *
   * @param regionId the identifier of the region's first input group
   * @param comparedTick a disputed tick whose history hashes the managers need, or 0
   */
  public record RegionPlan(
      int regionId,
      CheckpointSchedule checkpoints,
      long comparedTick,
      List<ComponentPlan> components,
      List<FragmentPlan> fragments,
      List<Preparation> preparations,
      List<DelayedCheck> delayedChecks) {}

  /**
   * Replicas write snapshots after the ticks whose remainder by {@code intervalTicks} is {@code
   * phaseTicks}. One whose snapshots are too large for {@code intervalUs} skips some of them.
   */
  public record CheckpointSchedule(long intervalTicks, long phaseTicks, long intervalUs) {
    /** Returns the last such tick at or before {@code tick}. */
    public long getLastTick(long tick) {
      return tick - Math.floorMod(tick - phaseTicks, intervalTicks);
    }
  }

  /**
   * One lifetime of a component name, from the change that adds it until it is retired.
   *
   * @param streamId identifies the component and its output stream
   * @param hosts the workers that run a replica
   * @param snapshotReplicas other workers that store its snapshots: former hosts that hold the last
   *     complete cut, and the second machine of a component with one replica
   * @param snapshotSource the only applied host, from which {@code snapshotReplicas} copy every
   *     snapshot; else null
   * @param isExported true if a gateway or another fragment reads its output
   * @param revisions ascending by epoch, from the one in force at the cut
   * @param cutTick the last complete cut, or 0
   * @param baseSnapshot the state from which a replay starts: that of the cut, or the saved state
   *     with which a younger component begins; null for the initial state
   * @param restartGeneration rises when a resolution invalidates everything that was computed since
   *     the cut
   * @param selectedTick the last tick after which a resolution has selected its state, or 0
   * @param halt set while a dispute affects the component
   */
  public record ComponentPlan(
      int streamId,
      List<String> hosts,
      List<String> snapshotReplicas,
      @Nullable String snapshotSource,
      boolean isExported,
      List<Revision> revisions,
      long cutTick,
      TransferMessage.@Nullable Selector baseSnapshot,
      List<ForcedFailure> failures,
      long restartGeneration,
      @Since(4) long selectedTick,
      @Nullable Halt halt) {
    public ComponentPlan withCut(
        long newCutTick, TransferMessage.@Nullable Selector newBaseSnapshot) {
      return new ComponentPlan(
          streamId,
          hosts,
          snapshotReplicas,
          snapshotSource,
          isExported,
          revisions,
          newCutTick,
          newBaseSnapshot,
          failures,
          restartGeneration,
          selectedTick,
          halt);
    }

    public boolean startsFromSavedState() {
      return baseSnapshot != null && SavedStateId.isReserved(baseSnapshot.streamId());
    }

    /** Returns the last tick that the replicas may step. */
    public long getHaltTick() {
      return halt == null ? Long.MAX_VALUE : halt.tick();
    }

    /** Returns the hosts, then the snapshot replicas. */
    public List<String> getHolders() {
      return Stream.concat(hosts.stream(), snapshotReplicas.stream()).toList();
    }
  }

  /**
   * A component from {@code epoch} until its next revision. An epoch that leaves the definition and
   * the input streams unchanged adds no revision.
   *
   * @param definition null if the epoch removes the component
   * @param inputStreamIds the stream of each input, then the sealed stream of each delayed input
   * @param heldInputs the delayed inputs whose sealed streams have a {@link
   *     io.bumpless.model.HeldValue}
   * @param initialValues those of the signals that the state has not held before
   * @param rates what the component's delayed links need to know of it
   * @param preparedEpoch the first number of its change, by which a worker keeps the loaded code
   *     and the migrated state when that number changes
   */
  public record Revision(
      long epoch,
      @Nullable ComponentDefinition definition,
      List<Integer> inputStreamIds,
      @Since(4) List<String> heldInputs,
      @Since(4) InitialValues initialValues,
      @Since(4) RateHistory rates,
      @Since(4) long preparedEpoch) {

    /** Creates a revision of a fast component without held inputs. */
    public Revision(
        long epoch, @Nullable ComponentDefinition definition, List<Integer> inputStreamIds) {
      this(epoch, definition, inputStreamIds, List.of(), InitialValues.NONE, RateHistory.EMPTY);
    }

    /** Creates a revision whose change has its first number. */
    public Revision(
        long epoch,
        @Nullable ComponentDefinition definition,
        List<Integer> inputStreamIds,
        List<String> heldInputs,
        InitialValues initialValues,
        RateHistory rates) {
      this(epoch, definition, inputStreamIds, heldInputs, initialValues, rates, epoch);
    }

    public Revision {
      preparedEpoch = preparedEpoch == 0 ? epoch : preparedEpoch;
    }

    public Revision withEpoch(long newEpoch) {
      return new Revision(
          newEpoch,
          definition,
          inputStreamIds,
          heldInputs,
          initialValues,
          rates.renumberEpoch(epoch, newEpoch),
          preparedEpoch);
    }

    public Revision withInitialValues(InitialValues values) {
      return new Revision(
          epoch, definition, inputStreamIds, heldInputs, values, rates, preparedEpoch);
    }
  }

  /**
   * What a dispute asks of the replicas of one component. They step no tick after {@code tick}, and
   * copy no running peer.
   *
   * @param firstReportedTick they report their history from this tick on; with 0, only their
   *     position. With a {@code candidateTick}, they first write a snapshot after {@code tick}
   * @param candidateTick the snapshot after this tick may be selected, so neither a restart nor a
   *     recomputation replaces it
   * @param selectedSnapshot every holder stores it
   */
  public record Halt(
      long tick,
      long firstReportedTick,
      long candidateTick,
      TransferMessage.@Nullable Selector selectedSnapshot) {
    /** Returns a halt that asks for nothing else. */
    public static Halt stopAfter(long tick) {
      return new Halt(tick, 0, 0, null);
    }

    public boolean needsSnapshot() {
      return firstReportedTick != 0 && candidateTick != 0;
    }
  }

  /**
   * A resolution: from {@code firstTick} on, every step of the revisions up to {@code lastEpoch}
   * fails.
   */
  public record ForcedFailure(long firstTick, long lastEpoch, Cause cause) {
    /** Why the steps fail. */
    public enum Cause {
      /** The replicas compute different outputs or states from equal inputs. */
      NONDETERMINISM,
      /**
       * Like {@link #NONDETERMINISM}, and no replica has kept a state that follows from the
       * delivered outputs.
       */
      LOST_HISTORY,
      /** The step exhausts its workers. */
      CRASH,
      /** No host can load the code. */
      UNLOADABLE_CODE,
      /** No copy of the state is left, so the replicas hold a placeholder. */
      LOST_STATE
    }

    public boolean hasPlaceholderState() {
      return cause == Cause.LOST_STATE;
    }
  }

  /**
   * Components with the same hosts that run as one job, in the order of {@code streamIds}.
   *
   * @param firstEpoch the epoch whose activation starts the fragment, or 0 if it runs from the cut
   *     on
   * @param endEpoch the epoch whose activation ends it, or {@link Long#MAX_VALUE}
   * @param priority among the ready fragments of one tick, the highest runs first
   */
  public record FragmentPlan(
      long firstEpoch, long endEpoch, long priority, List<Integer> streamIds) {}

  /**
   * Checks an unchanged component on the rehearsed outputs of a delayed input, or on those of
   * another check. The change of {@code epoch} may be another region's.
   *
   * @param revisionEpoch that of the revision that will read those outputs
   * @param producerIdsByInput for each input stream whose producer is rehearsed or checked, that
   *     producer
   * @param sharesOutputs whether other checks may fetch the outputs of this one
   */
  public record DelayedCheck(
      long epoch,
      int streamId,
      long revisionEpoch,
      Map<Integer, Integer> producerIdsByInput,
      boolean sharesOutputs) {}

  /**
   * An epoch of the region that is not activated yet, and for which this worker rehearses or
   * switches something.
   *
   * @param groupIds input groups that can tell its activation tick, each as a stream of its own
   *     identifier
   * @param rehearsedStreamIds the new and changed components and all downstream of them, and the
   *     paths to those from the edits of earlier epochs that are not applied yet
   * @param downstreamIds the unchanged ones among them from which no path leads to a changed one
   * @param lastActivationTick that of the region's last applied change, whose live values the
   *     rehearsal needs
   */
  public record Preparation(
      long epoch,
      List<Integer> groupIds,
      List<Integer> rehearsedStreamIds,
      @Since(3) List<Integer> downstreamIds,
      long lastActivationTick) {
    public Preparation(long epoch, List<Integer> groupIds, List<Integer> rehearsedStreamIds) {
      this(epoch, groupIds, rehearsedStreamIds, List.of(), 0);
    }
  }
}
