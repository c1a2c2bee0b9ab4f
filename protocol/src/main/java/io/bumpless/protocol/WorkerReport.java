package io.bumpless.protocol;

import io.bumpless.model.ComponentProfile;
import io.bumpless.model.ShadowReport;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** From a worker to a manager. */
public sealed interface WorkerReport extends Message {

  /**
   * The answer to a {@link WorkerCommand.Poll}, as of {@code assignmentVersion}.
   *
   * @param id differs between all statuses of a worker
   * @param sequence that of the newest poll, plus the time from its arrival to the newest
   *     heartbeat. So it never exceeds the leader's time at which this status was created
   * @param incarnation differs after each restart
   * @param uptimeS whole seconds since that restart
   * @param assignmentVersion 0 without an assignment
   * @param replicas the facts from which a manager judges their health
   * @param preparations one for each epoch that the assignment asks this worker to prepare
   * @param failures why the uncommitted epoch must be rolled back, or an activated one cannot run
   * @param checkpoints every snapshot on this worker's disk
   * @param stateSizes the replicas with a table that has grown or at least 1 MiB of state, in
   *     ascending order of their streams
   * @param divergenceCount entries, since the restart, whose copies differed
   * @param clusterRevision the revision of this worker's cluster file
   * @param pendingArchiveSources the workers whose archived snapshots this one has yet to copy, and
   *     itself while its peers have yet to check its own
   */
  record Status(
      long id,
      long sequence,
      long incarnation,
      long uptimeS,
      long unixUs,
      long assignmentVersion,
      ReplicaReport replicas,
      List<PreparationReport> preparations,
      List<Failure> failures,
      List<Transfer> transfers,
      List<Checkpoint> checkpoints,
      List<StateSize> stateSizes,
      long divergenceCount,
      StepStatistics steps,
      long clusterRevision,
      List<String> pendingArchiveSources)
      implements WorkerReport {
    /** Returns null if this worker has nothing to prepare for {@code epoch}. */
    public @Nullable PreparationReport findPreparation(long epoch) {
      return preparations.stream().filter(each -> each.epoch() == epoch).findFirst().orElse(null);
    }

    /** Returns the reported state size of a component, or null. */
    public @Nullable StateSize findStateSize(int streamId) {
      int index =
          Collections.binarySearch(
              stateSizes, new StateSize(streamId, 0, List.of()), StateSize.STREAM_ORDER);
      return index < 0 ? null : stateSizes.get(index);
    }

    /** Returns the digest of a snapshot or saved state on this worker's disk, or null. */
    public @Nullable Integer findDigest(int streamId, long tick) {
      for (Checkpoint checkpoint : checkpoints) {
        int index =
            checkpoint.tick() == tick ? Arrays.binarySearch(checkpoint.streamIds(), streamId) : -1;
        if (index >= 0) {
          return checkpoint.digests()[index];
        }
      }
      return null;
    }
  }

  /**
   * Stands for a {@link Status} that equals the one of {@code baseId}, except for {@code
   * changedFields}. A {@link StatusDecoder} restores it.
   */
  record StatusDelta(long baseId, SortedMap<Integer, byte[]> changedFields)
      implements WorkerReport {}

  /**
   * A component whose revision of {@code epoch} cannot run.
   *
   * @param isLoadFailure true if the revision is activated, and its code cannot be loaded
   */
  record Failure(long epoch, int streamId, String reason, boolean isLoadFailure) {
    public Failure(long epoch, int streamId, String reason) {
      this(epoch, streamId, reason, false);
    }
  }

  /**
   * A rehearsal that passed.
   *
   * @param differingStepCount steps whose output differs from the running version's
   * @param digest equal on all workers, unless the code depends on its process or machine
   */
  record Rehearsal(
      int streamId, int stepCount, int differingStepCount, long stepTimeNs, long digest) {
    public static final Comparator<Rehearsal> STREAM_ORDER =
        Comparator.comparingInt(Rehearsal::streamId);
  }

  /** A state copy or migration in progress. */
  record Transfer(int streamId, boolean isMigration, long completedBytes, long totalBytes) {}

  /**
   * The components, ascending, whose state after {@code tick} is fsynced on this worker, and the
   * digest of each state.
   */
  record Checkpoint(long tick, int[] streamIds, int[] digests) {}

  /** The current state size of a replica, and the record count of each of its tables. */
  record StateSize(int streamId, long sizeBytes, List<Long> recordCounts) {
    public static final Comparator<StateSize> STREAM_ORDER =
        Comparator.comparingInt(StateSize::streamId);
  }

  /** The answer to a {@link WorkerCommand.Inspect}: one result per candidate, in order. */
  record Inspection(long requestId, List<InspectionResult> results) implements WorkerReport {}

  /**
   * Either the profile of a candidate or the reason to refuse it.
   *
   * @param droppedTables the maximum bytes of each table that the candidate would not take over
   */
  record InspectionResult(
      @Nullable ComponentProfile profile,
      SortedMap<String, Long> droppedTables,
      @Nullable String error) {
    public static InspectionResult createRefusal(@Nullable String error) {
      return new InspectionResult(null, Collections.emptySortedMap(), error);
    }
  }

  /** The answer to a {@link WorkerCommand.StateRequest}. */
  record StateReply(long requestId, StateResult result) implements WorkerReport {}

  /**
   * The answer to a {@link WorkerCommand.PollShadow}; {@code report} is null without such a run.
   */
  record ShadowStatus(ShadowPlan.Id id, @Nullable ShadowReport report) implements WorkerReport {}

  /** The JAR that a {@link WorkerCommand.Inspect} needs is still arriving. */
  record InspectionProgress(long requestId) implements WorkerReport {}
}
