package io.bumpless.manager.planning;

import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.PlanReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The warnings of a preview about what admission does not bound: packets, the gateways' time, and
 * wrong values. The costs are those of a gateway's event loop, from journal/planned-schedule.md.
 */
final class PlanAdvice {
  private static final long GROUP_COST_US = 60;
  private static final long SUBSTATION_COST_US = 5;
  private static final long INPUT_BYTES_PER_US = 75;

  /** All groups seal at once, so a busier gateway delays cycles long before it is saturated. */
  private static final int MAX_GATEWAY_UTILIZATION_PERCENT = 50;

  /**
   * With this many workers, some machines are always slow. See journal/leaving-slow-gateways.md.
   */
  private static final int LARGE_CLUSTER_WORKER_COUNT = 100;

  /** Per zone. Among twice as many, this many are nearly always fast. */
  private static final int MIN_FAST_GATEWAY_COUNT = 4;

  /** A group gets a warning if inputs of this size would overload its gateways. */
  private static final long USUAL_INPUT_BYTES = 1024;

  private final Network network;
  private final long maxLoadUs;
  private final SortedMap<String, Integer> sizesByGroup = new TreeMap<>();
  private int ungroupedCount;

  private PlanAdvice(Network network) {
    this.network = network;
    maxLoadUs = CostModel.getPeriodUs(network.timing()) * MAX_GATEWAY_UTILIZATION_PERCENT / 100;
    for (SubstationSpec substation : network.substations()) {
      if (substation.group() == null) {
        ungroupedCount++;
      } else {
        sizesByGroup.merge(substation.group(), 1, Integer::sum);
      }
    }
  }

  /** {@code diff} leads from the running network to the valid {@code network}. */
  static PlanReport addWarnings(
      PlanReport report,
      Topology topology,
      Network network,
      NetworkDiff diff,
      Set<String> unloadableNames) {
    List<String> warnings = new ArrayList<>(report.warnings());
    describeTwoReplicas(diff).ifPresent(warnings::add);
    diff.components().stream()
        .filter(edit -> edit.after() != null && edit.changesDefinition())
        .map(NetworkDiff.ComponentEdit::name)
        .filter(unloadableNames::contains)
        .map(
            name ->
                "no host can load the running version of %s, so unless a last attempt succeeds, the change needs --allow-input-loss, and the successor lacks the inputs since the last checkpoint"
                    .formatted(name))
        .forEach(warnings::add);
    PlanAdvice advice = new PlanAdvice(network);
    int gatewayCount = topology.getNames(NodeRole.GATEWAY).size();
    advice
        .describeGatewayCount(gatewayCount)
        .or(() -> advice.describeSpareGateways(gatewayCount, topology))
        .ifPresent(warnings::add);
    advice.describeLargestGroup().ifPresent(warnings::add);
    new HubAdvice(network, report.workerLoadsUs().size())
        .describeBusiestHub()
        .ifPresent(warnings::add);
    return report.withWarnings(warnings);
  }

  private static Optional<String> describeTwoReplicas(NetworkDiff diff) {
    List<String> names =
        diff.components().stream()
            .filter(edit -> edit.after() != null && edit.after().replicas() == 2)
            .filter(edit -> edit.before() == null || edit.before().replicas() != 2)
            .map(NetworkDiff.ComponentEdit::name)
            .toList();
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "replicas=2 masks a crash, but cannot outvote a wrong value, which may reach a substation before it is noticed; use 3 for %s%s"
                .formatted(
                    Collections.min(names),
                    names.size() > 1 ? " and " + (names.size() - 1) + " more" : ""));
  }

  private Optional<String> describeGatewayCount(int gatewayCount) {
    int memberCount = Math.min(gatewayCount, CostModel.ZONES_PER_GROUP);
    long neededCount = memberCount * countNeededGatewaysPerZone();
    return neededCount <= gatewayCount
        ? Optional.empty()
        : Optional.of(
            "%d substations take about %d%% of each of the %d gateways, which delays cycles; use %d gateways"
                .formatted(
                    network.substations().size(),
                    CostModel.getUtilizationPercent(
                        computeLoadUs() * memberCount / gatewayCount, network.timing()),
                    gatewayCount,
                    neededCount));
  }

  /** Groups can leave the slower half of a zone's gateways only if the others have room. */
  private Optional<String> describeSpareGateways(int gatewayCount, Topology topology) {
    long busyCount =
        Math.max(
            countNeededGatewaysPerZone(), Math.min(getMaxGroupCount(), MIN_FAST_GATEWAY_COUNT));
    long advisedCount = 2 * busyCount * CostModel.ZONES_PER_GROUP;
    return advisedCount <= gatewayCount
            || topology.getNames(NodeRole.WORKER).size() < LARGE_CLUSTER_WORKER_COUNT
        ? Optional.empty()
        : Optional.of(
            "with %d gateways, groups find few faster ones when some stall; on machines that share their hosts, use %d gateways"
                .formatted(gatewayCount, advisedCount));
  }

  private long countNeededGatewaysPerZone() {
    return Math.min(getMaxGroupCount(), Math.ceilDiv(computeLoadUs(), maxLoadUs));
  }

  private long computeLoadUs() {
    return sizesByGroup.size() * GROUP_COST_US + network.substations().size() * SUBSTATION_COST_US;
  }

  private long getMaxGroupCount() {
    return (long) sizesByGroup.size() + ungroupedCount;
  }

  /** Each gateway of a group handles all its inputs, so more gateways do not help. */
  private Optional<String> describeLargestGroup() {
    return sizesByGroup.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .filter(group -> getMaxInputBytes(group.getValue()) < USUAL_INPUT_BYTES)
        .map(
            group ->
                "the inputs of the %d substations of group %s overload its gateways if they average over %d bytes; split the group"
                    .formatted(
                        group.getValue(), group.getKey(), getMaxInputBytes(group.getValue())));
  }

  private long getMaxInputBytes(int groupSize) {
    long remainingUs = maxLoadUs - GROUP_COST_US - groupSize * SUBSTATION_COST_US;
    return Math.max(0, remainingUs * INPUT_BYTES_PER_US / groupSize);
  }
}
