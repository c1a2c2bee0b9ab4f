package io.bumpless.protocol;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Since;
import io.bumpless.model.Timing;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of the cluster's desired state. A higher version replaces it as a whole.
 *
 * @param latestEpoch the assignment describes every epoch up to this one that can still activate
 * @param epochs every epoch that a revision names
 * @param routes the publishers of every stream that this worker reads or computes
 * @param savedStates the imports and restore points that this worker stores
 */
public record WorkerAssignment(
    Timing timing,
    long latestEpoch,
    List<Epoch> epochs,
    List<RegionPlan> regions,
    List<StreamRoute> routes,
    List<StoredImage> savedStates) {
  /** A snapshot or saved state that each of {@code holders} keeps on disk. */
  public record StoredImage(TransferMessage.Selector selector, List<String> holders) {}

  /**
   * The part of one region that a worker runs or stores.
   *
   * @param regionId the identifier of the region's first input group
   * @param haltTick while a resolution recomputes the region, the last tick to step; else {@link
   *     Long#MAX_VALUE}
   * @param collectedStreamIds the components whose recorded outputs a resolution needs
   */
  public record RegionPlan(
      int regionId,
      CheckpointSchedule checkpoints,
      long haltTick,
      List<Integer> collectedStreamIds,
      List<ComponentPlan> components,
      List<FragmentPlan> fragments,
      List<Preparation> preparations,
      List<DelayedCheck> delayedChecks) {
    /** The halt tick may come from the schedule of a region that has since been merged. */
    public boolean isSnapshotTick(long tick) {
      return tick == haltTick || checkpoints.getLastTick(tick) == tick;
    }
  }

  /**
   * Replicas write snapshots after the ticks whose remainder by {@code intervalTicks} is {@code
   * phaseTicks}.
   */
  public record CheckpointSchedule(long intervalTicks, long phaseTicks) {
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
   * @param archives other workers that store its snapshots: former hosts that hold the last
   *     complete cut, and the second machine of a component with one replica
   * @param archiveSource the only applied host, whose every snapshot the archives copy; else null
   * @param isExported true if a gateway or another fragment reads its output
   * @param revisions ascending by epoch, from the one in force at the cut
   * @param cutTick the last complete cut, or 0
   * @param baseImage the state from which a replay starts: that of the cut, or the saved state with
   *     which a younger component begins; null for the initial state
   */
  public record ComponentPlan(
      int streamId,
      List<String> hosts,
      List<String> archives,
      @Nullable String archiveSource,
      boolean isExported,
      List<Revision> revisions,
      long cutTick,
      TransferMessage.@Nullable Selector baseImage,
      List<ForcedFailure> failures) {
    public boolean startsFromSavedState() {
      return baseImage != null && SavedStateId.isReserved(baseImage.streamId());
    }

    /** Returns true if a resolution has failed a step, or fixed an output, after the cut. */
    public boolean hasResolvedTicks() {
      return failures.stream()
          .anyMatch(failure -> failure.firstTick() > cutTick || failure.outputs() != null);
    }

    /** Returns the hosts, then the archives. */
    public List<String> getHolders() {
      return Stream.concat(hosts.stream(), archives.stream()).toList();
    }
  }

  /**
   * A component from {@code epoch} until its next revision. An epoch that leaves the definition and
   * the input streams unchanged adds no revision.
   *
   * @param definition null if the epoch removes the component
   * @param inputStreamIds the stream of each input, then the sealed stream of each delayed input
   */
  public record Revision(
      long epoch, @Nullable ComponentDefinition definition, List<Integer> inputStreamIds) {}

  /**
   * A resolution: from {@code firstTick} on, every step of the revisions up to {@code lastEpoch}
   * fails.
   *
   * @param outputs those that gateways may have delivered or depended on. They stay the component's
   *     outputs, whatever its steps compute in a replay
   * @param hasPlaceholderState true if the state of those revisions may only replace a lost one
   */
  public record ForcedFailure(
      long firstTick,
      long lastEpoch,
      @Since(3) @Nullable RecordedOutputs outputs,
      @Since(3) boolean hasPlaceholderState) {
    public ForcedFailure(long firstTick, long lastEpoch, @Nullable RecordedOutputs outputs) {
      this(firstTick, lastEpoch, outputs, false);
    }

    public ForcedFailure(long firstTick, long lastEpoch) {
      this(firstTick, lastEpoch, null);
    }

    /** Returns one that only fixes {@code outputs}. No revision has epoch 0, so no step fails. */
    public static ForcedFailure ofOutputs(RecordedOutputs outputs) {
      return new ForcedFailure(0, 0, outputs);
    }

    /** Returns the first tick from which consumers see only failed steps. */
    public long getFirstVisibleTick() {
      return outputs == null ? firstTick : Math.max(firstTick, outputs.getEndTick());
    }

    /** Drops the outputs once no replay from {@code cutTick} needs them. */
    public ForcedFailure withCut(long cutTick) {
      return outputs == null || outputs.getEndTick() > cutTick + 1
          ? this
          : new ForcedFailure(firstTick, lastEpoch, null, hasPlaceholderState);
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
   * @param producerIdsByInput for each input stream whose producer is rehearsed or checked, that
   *     producer
   * @param sharesOutputs whether other checks may fetch the outputs of this one
   */
  public record DelayedCheck(
      long epoch, int streamId, Map<Integer, Integer> producerIdsByInput, boolean sharesOutputs) {}

  /**
   * An epoch of the region that is not activated yet.
   *
   * @param groupIds the input groups that can tell its activation tick, each as a stream of its own
   *     identifier
   * @param rehearsedStreamIds the new and changed components, the unchanged ones between them, and
   *     their direct consumers
   * @param downstreamIds the unchanged ones among them from which no path leads to a changed one
   */
  public record Preparation(
      long epoch,
      List<Integer> groupIds,
      List<Integer> rehearsedStreamIds,
      @Since(3) List<Integer> downstreamIds) {
    public Preparation(long epoch, List<Integer> groupIds, List<Integer> rehearsedStreamIds) {
      this(epoch, groupIds, rehearsedStreamIds, List.of());
    }
  }
}
