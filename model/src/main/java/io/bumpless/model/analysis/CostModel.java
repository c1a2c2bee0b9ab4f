package io.bumpless.model.analysis;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The time and memory that the runtime and the declared links add to what components declare. */
public final class CostModel {
  /** Stepping time after which a worker sends its outputs and reads new inputs. */
  public static final long SLICE_US = 1_000;

  /** With fewer replicas, waiting for two equal copies would not survive the loss of one. */
  public static final int MIN_VOTING_REPLICAS = 3;

  /** Dispatching one step and publishing its output. */
  private static final long STEP_OVERHEAD_US = 1;

  /** Sending a batch from one process to another, beyond the declared link delay. */
  static final long HOP_US = 200;

  /** Agreeing on a seal record and fsyncing it, beyond the declared link delays. */
  private static final long SEALING_US = 5_000;

  /**
   * A tick with a missing input needs a report and a proposal. A follower then has its own vote and
   * the proposer's, so it publishes the tick without a third hop.
   */
  private static final int SEALING_HOP_COUNT = 2;

  /** What an open snapshot, transfer or rehearsal fork may add to a state. */
  private static final int SNAPSHOT_OVERHEAD_PERCENT = 25;

  /** Each fault case costs one analysis, so more zones than this are analyzed as one case. */
  private static final int MAX_FAULT_CASE_COUNT = 8;

  private final Map<String, Integer> zoneIndexesByNode = new HashMap<>();
  private final long[][] zoneDelaysUs;
  private final long[] gatewayDelaysUs;
  private final long sealingUs;

  CostModel(Topology topology) {
    Map<String, Integer> zoneIndexes = new HashMap<>();
    Set<Integer> gatewayZones = new HashSet<>();
    for (Topology.Node node : topology.nodes()) {
      int zone = zoneIndexes.computeIfAbsent(node.zone(), _ -> zoneIndexes.size());
      zoneIndexesByNode.put(node.name(), zone);
      if (node.role() == NodeRole.GATEWAY) {
        gatewayZones.add(zone);
      }
    }
    zoneDelaysUs = new long[zoneIndexes.size()][zoneIndexes.size()];
    for (Topology.Link link : topology.links()) {
      Integer first = zoneIndexes.get(link.firstZone());
      Integer second = zoneIndexes.get(link.secondZone());
      if (first != null && second != null) {
        zoneDelaysUs[first][second] = Math.max(0, link.delayUs());
        zoneDelaysUs[second][first] = zoneDelaysUs[first][second];
      }
    }
    gatewayDelaysUs = new long[zoneIndexes.size()];
    Arrays.setAll(gatewayDelaysUs, zone -> findMax(zoneDelaysUs[zone], gatewayZones));
    sealingUs = SEALING_US + SEALING_HOP_COUNT * findMax(gatewayDelaysUs, gatewayZones);
  }

  /** Returns the time for which one step holds a worker's thread. */
  public static long getStepUs(ComponentSpec component) {
    return component.definition().wcetUs() + STEP_OVERHEAD_US;
  }

  /** Returns the memory that a worker needs for {@code stateBytes} of state. */
  public static long getPeakBytes(long stateBytes) {
    return stateBytes + stateBytes * SNAPSHOT_OVERHEAD_PERCENT / 100;
  }

  /** Returns the time after the start of a tick by which it is sealed. */
  long getSealedUs(Timing timing) {
    return timing.inputWaitUs() + sealingUs;
  }

  /**
   * Returns cases that together cover the loss of any one worker. Each accepts the indexes of the
   * zones that may hold that worker. Separate cases let a path through an intact zone avoid the
   * links.
   */
  List<IntPredicate> listFaultCases() {
    boolean hasLinkDelay =
        Arrays.stream(zoneDelaysUs).flatMapToLong(Arrays::stream).anyMatch(delayUs -> delayUs > 0);
    if (!hasLinkDelay || zoneDelaysUs.length > MAX_FAULT_CASE_COUNT) {
      return List.of(_ -> true);
    }
    return IntStream.range(0, zoneDelaysUs.length)
        .<IntPredicate>mapToObj(faultyZone -> zone -> zone == faultyZone)
        .toList();
  }

  int getZoneIndex(String node) {
    return requireNonNull(zoneIndexesByNode.get(node), node);
  }

  /** Returns the one-way time between two different workers. */
  long getHopUs(int firstZoneIndex, int secondZoneIndex) {
    return HOP_US + zoneDelaysUs[firstZoneIndex][secondZoneIndex];
  }

  /** Returns the one-way time between a worker and the gateway that is farthest from it. */
  long getGatewayHopUs(int zoneIndex) {
    return HOP_US + gatewayDelaysUs[zoneIndex];
  }

  /** Returns the time from a worker to a substation, through a gateway. */
  long getDeliveryUs(int zoneIndex) {
    return getGatewayHopUs(zoneIndex) + HOP_US;
  }

  private static long findMax(long[] values, Set<Integer> indexes) {
    return indexes.stream().mapToLong(index -> values[index]).max().orElse(0);
  }
}
