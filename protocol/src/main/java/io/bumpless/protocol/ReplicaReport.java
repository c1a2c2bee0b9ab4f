package io.bumpless.protocol;

import java.util.List;
import java.util.Map;

/**
 * The facts about a worker's replicas, from which a manager judges their health. Lists of streams
 * ascend.
 *
 * @param laggingStreamIds the replicas that are not live
 * @param statelessStreamIds those of them that neither have a state nor are loading one
 * @param divergedStreamIds those of the latter whose state was found wrong
 * @param suspectStreamIds the replicas that were found wrong, until a cut covers a later output
 * @param crashes the steps at which this machine failed, and which it has not passed since
 * @param histories those that a dispute requests
 * @param unmigratedFormats by stream, the format of each state whose migration has failed
 * @param isDiskVerified false until the worker has read back the snapshots that it found at its
 *     start
 */
public record ReplicaReport(
    List<Progress> regions,
    int[] laggingStreamIds,
    int[] statelessStreamIds,
    int[] divergedStreamIds,
    int[] suspectStreamIds,
    List<Crash> crashes,
    List<ReplicaHistory> histories,
    StreamReport streams,
    Map<Integer, String> unmigratedFormats,
    boolean isDiskVerified) {
  /**
   * How far a region's replicas are. Either tick is {@link Long#MAX_VALUE} without such replicas.
   *
   * @param nextTick the lowest of the live replicas
   * @param unreceivedTick the first one whose inputs a loading or lagging replica has yet to get
   */
  public record Progress(int regionId, long nextTick, long unreceivedTick) {}

  /**
   * A step that exhausts this machine.
   *
   * @param isRepeated true if a retry has done so too
   * @param firstUncomputedTick this worker has computed no tick from this one on, also not before
   *     its restart
   */
  public record Crash(int streamId, long tick, boolean isRepeated, long firstUncomputedTick) {}
}
