package io.bumpless.protocol.api;

import java.util.List;

/**
 * Where the time of cycles goes, from the nodes' traces.
 *
 * @param lateCauses what the last minute's late cycles waited for, the most frequent first
 * @param nodes the gateways and workers that have reported in the last seconds, the latest first
 * @param recentPhases over the last minute
 * @param totalPhases since this leader was elected
 * @param boundsUs {@link PhaseLatency#BOUNDS_US}, for clients in other languages
 * @param relocations those of the last ten minutes, the latest first
 * @param relocationCount over the life of the cluster
 */
public record LatencyStatus(
    List<LateCause> lateCauses,
    List<NodeLateness> nodes,
    List<PhaseLatency> recentPhases,
    List<PhaseLatency> totalPhases,
    List<Long> boundsUs,
    List<Relocation> relocations,
    long relocationCount) {

  /**
   * A node or substation, and one of the cycles that waited longest for it.
   *
   * @param name empty if the traces did not show the cause
   * @param cycleCount estimated from a sample while many ticks are late
   */
  public record LateCause(String name, long cycleCount, String substation, long tick) {}

  /**
   * How much later than its peers a node has been per tick, in the last ten seconds. A delay that
   * it only inherited from another node is in none of the parts.
   *
   * @param wakeupUs from stalls of its process or machine; measured on idle nodes too
   * @param taskUs from slower steps than the other replicas', or a slower sync of votes
   * @param linkUs from a longer one-way delay than the other nodes of its zone have
   * @param isSlow true once the sum has stayed high, and until it has stayed low
   */
  public record NodeLateness(String name, long wakeupUs, long taskUs, long linkUs, boolean isSlow) {
    public long sumLatenessUs() {
      return wakeupUs + taskUs + linkUs;
    }
  }
}
