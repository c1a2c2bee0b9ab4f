package io.bumpless.manager.membership;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.relocation.SlowNodeDetector;
import io.bumpless.manager.relocation.SlowNodeDetector.SlowNode;
import io.bumpless.manager.tracing.NodeDelay;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.api.Relocation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The gateways that stall more than the median one, and whether leaving them is worth a copy. */
record SlowGateways(List<SlowNode> slowNodes, Map<String, NodeDelay> delays) {
  static final SlowGateways NONE = new SlowGateways(List.of(), Map.of());

  /** Every client and worker of a group connects anew, so that takes more evidence than a move. */
  private static final int MIN_SLOW_SECONDS = 3;

  /** A slow disk is left out, because a gateway without groups would not show it. */
  static SlowGateways detectGateways(
      SlowNodeDetector detector,
      Map<String, NodeDelay> delaysByNode,
      Observation observation,
      long deadlineUs) {
    Map<String, NodeDelay> delays = new HashMap<>(delaysByNode);
    delays.keySet().retainAll(observation.gateways().keySet());
    return new SlowGateways(
        detector.findSlowNodes(delays, deadlineUs).stream()
            .filter(node -> node.cause() == Relocation.Cause.DELAYS)
            .toList(),
        delays);
  }

  boolean isSlow(String gateway) {
    return slowNodes.stream().anyMatch(node -> node.name().equals(gateway));
  }

  /** Returns the gateways that have been slow for long enough to copy the history of one group. */
  List<SlowNode> listWorthLeaving(Observation observation) {
    return slowNodes.stream()
        .filter(node -> node.slowSeconds() >= MIN_SLOW_SECONDS)
        .filter(
            node -> {
              GatewayReport.Status status = observation.gateways().get(node.name());
              return status != null
                  && node.justifiesCopying(
                      status.history().sizeBytes() / Math.max(1, status.groups().size()));
            })
        .toList();
  }

  boolean isWorthJoining(String spare, SlowNode leaving) {
    NodeDelay delay = delays.get(spare);
    return delay != null && !isSlow(spare) && leaving.gainsFrom(delay);
  }
}
