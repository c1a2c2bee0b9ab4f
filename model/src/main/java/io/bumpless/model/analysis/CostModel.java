package io.bumpless.model.analysis;

import static io.bumpless.model.plan.Fragments.HOP_US;
import static java.util.Objects.requireNonNull;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.model.plan.Replication;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The time and memory that the runtime and the declared links add to what components declare. */
public final class CostModel {

  /**
   * A worker sends outputs and reads inputs after each slice: one step, or as many as fit in this
   * time.
   */
  public static final long SLICE_US = 250;

  /**
   * The share of each period that a worker's steps may take if one fault is to be masked. The rest
   * lets it send its state to a recovering peer, or catch up after its own outage.
   */
  public static final int MAX_UTILIZATION_PERCENT = 80;

  /** Receiving the frames of one fragment, scheduling it and encoding its outputs. */
  static final long FRAGMENT_OVERHEAD_US = 2;

  /** Passing a slow step to its thread, and its output back. */
  static final long THREAD_HANDOFF_US = 50;

  /** Dispatching one step and computing the checksum of its output. */
  private static final long STEP_OVERHEAD_US = 1;

  /** The turn of the event loop between two slices. */
  private static final long SLICE_OVERHEAD_US = 5;

  /** How much longer steps take on a worker that rehearses, migrates or transfers state. */
  private static final int PREPARATION_LOAD_PERCENT = 10;

  /** Agreeing on a seal record and fsyncing it, beyond the declared link delays. */
  private static final long SEALING_US = 5_000;

  /** A tick with a missing input needs two rounds. They overlap those of other ticks. */
  private static final int SEALING_HOP_COUNT = 2;

  /** An input group has gateways in this many zones, if that many have one. */
  public static final int ZONES_PER_GROUP = 3;

  /** What an open snapshot, transfer or rehearsal fork may add to a state. */
  private static final int SNAPSHOT_OVERHEAD_PERCENT = 25;

  private final Map<String, String> zonesByNode = new HashMap<>();
  private final Map<String, Map<String, Long>> delaysUsByZone = new HashMap<>();
  private final Set<String> gatewayZones = new HashSet<>();
  private final Set<String> workerZones = new HashSet<>();
  private final long gatewayDelayUs;

  public CostModel(Topology topology) {
    topology.listKnownNodes().forEach(node -> zonesByNode.put(node.name(), node.zone()));
    for (Topology.Node node : topology.nodes()) {
      if (node.role() == NodeRole.GATEWAY) {
        gatewayZones.add(node.zone());
      } else if (node.role() == NodeRole.WORKER) {
        workerZones.add(node.zone());
      }
    }
    for (Topology.Link link : topology.links()) {
      if (link.delayUs() > 0) {
        addDelay(link.firstZone(), link.secondZone(), link.delayUs());
        addDelay(link.secondZone(), link.firstZone(), link.delayUs());
      }
    }
    gatewayDelayUs =
        gatewayZones.stream().mapToLong(zone -> getGatewayDelayUs(zone, 0)).max().orElse(0);
  }

  /** Returns the time for which one step holds a worker's thread. */
  public static long getStepUs(long wcetUs) {
    // Two consecutive slices together hold more than SLICE_US of steps.
    return wcetUs
        + STEP_OVERHEAD_US
        + Math.min(SLICE_OVERHEAD_US, 2 * SLICE_OVERHEAD_US * wcetUs / SLICE_US);
  }

  /** Returns the memory that a worker needs for {@code stateBytes} of state. */
  public static long getPeakBytes(long stateBytes) {
    return stateBytes + stateBytes * SNAPSHOT_OVERHEAD_PERCENT / 100;
  }

  /** Returns the largest state whose peak fits {@code memoryBytes}. */
  public static long getMaxStateBytes(long memoryBytes) {
    return memoryBytes / (100 + SNAPSHOT_OVERHEAD_PERCENT) * 100;
  }

  public static long getPeriodUs(Timing timing) {
    return 1_000_000 / timing.rateHz();
  }

  /** Returns the share of each period that {@code loadUs} takes, rounded up. */
  public static long getUtilizationPercent(long loadUs, Timing timing) {
    return Math.ceilDiv(100 * loadUs, getPeriodUs(timing));
  }

  /** Returns the stepping time per tick at {@link #MAX_UTILIZATION_PERCENT}. */
  public static long getMaxLoadUs(Timing timing) {
    return getPeriodUs(timing) * MAX_UTILIZATION_PERCENT / 100;
  }

  /** Returns how long steps of {@code costUs} take on a worker that prepares a change. */
  public static long addPreparationLoad(long costUs) {
    return costUs + costUs * PREPARATION_LOAD_PERCENT / 100;
  }

  /** Returns the time after the start of a tick by which it is sealed. */
  public long getSealedUs(Timing timing) {
    long roundsUs = SEALING_US + SEALING_HOP_COUNT * gatewayDelayUs;
    // A group whose rounds outlast its window falls further behind with every tick.
    boolean keepsUp = roundsUs <= timing.getStartUs(timing.countSealingWindowTicks());
    return roundsUs + (keepsUp ? timing.inputWaitUs() : timing.deadlineUs());
  }

  /** Returns the part of the deadline that is left to the workers of the three nearest zones. */
  public long getWorkerBudgetUs(Timing timing) {
    long transitUs =
        workerZones.stream()
            .mapToLong(zone -> getSealedInputHopUs(zone, false) + getDeliveryUs(zone))
            .sorted()
            .limit(Replication.MIN_VOTING_REPLICA_COUNT)
            .max()
            .orElse(0);
    return timing.deadlineUs() - getSealedUs(timing) - transitUs;
  }

  String getZone(String node) {
    return requireNonNull(zonesByNode.get(node), node);
  }

  boolean hasGatewayOfEveryGroup(String zone) {
    return gatewayZones.size() <= ZONES_PER_GROUP && gatewayZones.contains(zone);
  }

  boolean hasLinkDelays() {
    return !delaysUsByZone.isEmpty();
  }

  /** Returns the one-way time between two different processes. */
  long getHopUs(String firstZone, String secondZone) {
    return HOP_US + getDelayUs(firstZone, secondZone);
  }

  /** Returns the time from the nearest gateway of any group, or else from its second nearest. */
  long getSealedInputHopUs(String zone, boolean isNearestGatewayLost) {
    int groupZoneCount = Math.min(ZONES_PER_GROUP, gatewayZones.size());
    int fartherZoneCount = Math.max(0, groupZoneCount - (isNearestGatewayLost ? 2 : 1));
    return HOP_US + getGatewayDelayUs(zone, fartherZoneCount);
  }

  /** Returns the time from a worker to a substation, through the farthest gateway. */
  long getDeliveryUs(String zone) {
    return getGatewayDelayUs(zone, 0) + 2 * HOP_US;
  }

  /**
   * Returns how long a gateway may hold a command that would otherwise arrive at {@code arrivalUs}.
   * That ends well before the deadline, so it lowers only a large margin.
   */
  static long getCommandHoldUs(Timing timing, long arrivalUs) {
    return Math.clamp(
        timing.computeCommandHoldEndUs() + HOP_US - arrivalUs, 0, timing.computeMaxCommandHoldUs());
  }

  /** Returns the longest delay to a gateway outside the {@code skippedCount} farthest zones. */
  private long getGatewayDelayUs(String zone, int skippedCount) {
    return gatewayZones.stream()
        .map(gatewayZone -> getDelayUs(zone, gatewayZone))
        .sorted(Comparator.reverseOrder())
        .skip(skippedCount)
        .findFirst()
        .orElse(0L);
  }

  private long getDelayUs(String firstZone, String secondZone) {
    Map<String, Long> delaysUs = delaysUsByZone.get(firstZone);
    return delaysUs == null ? 0 : delaysUs.getOrDefault(secondZone, 0L);
  }

  private void addDelay(String fromZone, String toZone, long delayUs) {
    delaysUsByZone.computeIfAbsent(fromZone, _ -> new HashMap<>()).put(toZone, delayUs);
  }
}
