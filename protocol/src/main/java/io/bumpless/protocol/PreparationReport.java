package io.bumpless.protocol;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one worker is with an epoch that is not activated yet.
 *
 * @param pendingCount the replicas that still load, initialize, migrate or rehearse for {@code
 *     epoch}
 * @param readyStreamIds in ascending order, those that have finished
 * @param loadedStreamIds in ascending order, the edited ones that lack only their rehearsal
 * @param checkingStreamIds in ascending order, the running replicas with an unfinished {@link
 *     WorkerAssignment.DelayedCheck}
 * @param rehearsals the passed rehearsals of new versions, in ascending order of their streams
 */
public record PreparationReport(
    long epoch,
    int pendingCount,
    int[] readyStreamIds,
    int[] loadedStreamIds,
    int[] checkingStreamIds,
    List<WorkerReport.Rehearsal> rehearsals) {

  public boolean isReady(int streamId) {
    return Arrays.binarySearch(readyStreamIds, streamId) >= 0;
  }

  public boolean isLoaded(int streamId) {
    return Arrays.binarySearch(loadedStreamIds, streamId) >= 0;
  }

  public boolean isChecking(int streamId) {
    return Arrays.binarySearch(checkingStreamIds, streamId) >= 0;
  }

  /** Returns the passed rehearsal of a new version, or null. */
  public WorkerReport.@Nullable Rehearsal findRehearsal(int streamId) {
    int index =
        Collections.binarySearch(
            rehearsals,
            new WorkerReport.Rehearsal(streamId, 0, 0, 0, 0),
            WorkerReport.Rehearsal.STREAM_ORDER);
    return index < 0 ? null : rehearsals.get(index);
  }
}
