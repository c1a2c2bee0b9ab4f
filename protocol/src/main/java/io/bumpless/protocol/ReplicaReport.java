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
 * @param crashes the steps at which this machine failed or contradicted its recorded output, and
 *     which it has not passed since
 * @param haltChecksums the outputs at the halt tick of each region that a resolution recomputes
 * @param unmigratedFormats by stream, the format of each state whose migration has failed
 * @param recordedOutputs those that the assignment requests
 * @param isDiskVerified false until the worker has read back the snapshots that it found at its
 *     start
 */
public record ReplicaReport(
    List<Progress> regions,
    int[] laggingStreamIds,
    int[] statelessStreamIds,
    int[] divergedStreamIds,
    int[] suspectStreamIds,
    List<StreamReport.Position> crashes,
    List<Checksum> haltChecksums,
    List<RecordedOutputs> recordedOutputs,
    StreamReport streams,
    Map<Integer, String> unmigratedFormats,
    boolean isDiskVerified) {
  /** The lowest next tick of a region's live replicas, or {@link Long#MAX_VALUE} without any. */
  public record Progress(int regionId, long nextTick) {}

  /**
   * What a replica has recomputed.
   *
   * @param historiesByEpoch cover its outputs from the cut until before the halt tick, for each
   *     revision that has any
   * @param value covers its output at the halt tick; 0 if it was removed before
   */
  public record Checksum(
      int streamId, Map<Long, Integer> historiesByEpoch, int value, Reproduction reproduction) {
    public Checksum withReproduction(Reproduction newReproduction) {
      return new Checksum(streamId, historiesByEpoch, value, newReproduction);
    }
  }

  /**
   * How a recomputation relates to the outputs that its replica had recorded.
   *
   * @param recordedEndTick the tick after the newest recorded output, or 0
   * @param gapEndTicks by first tick, the ends of the earlier ranges without a recorded output
   * @param contradictedTick the first tick whose output the same inputs did not reproduce, or 0
   * @param contradictedHash covers that tick and its recorded output, or is 0
   */
  public record Reproduction(
      long recordedEndTick,
      Map<Long, Long> gapEndTicks,
      long contradictedTick,
      int contradictedHash) {
    public static final Reproduction NONE = new Reproduction(0, Map.of(), 0, 0);

    /**
     * Returns true if this replica is no evidence against another's contradiction at {@code tick}.
     * One that has reproduced the outputs after a gap is evidence for the gap too.
     */
    public boolean abstainsOn(long tick) {
      return tick >= recordedEndTick
          || (contradictedHash != 0
              && gapEndTicks.entrySet().stream()
                  .anyMatch(gap -> tick >= gap.getKey() && tick < gap.getValue()));
    }
  }
}
