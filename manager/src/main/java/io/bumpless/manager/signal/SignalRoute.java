package io.bumpless.manager.signal;

import io.bumpless.manager.state.DesiredState;
import io.bumpless.model.Sha256;
import io.bumpless.protocol.GatewayAssignment;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A stream through which a group may pass a signal to {@code consumers}. */
record SignalRoute(int groupId, String groupName, int streamId, List<String> consumers) {

  /** Returns the routes of {@code signal} in every epoch that may run {@code tick}. */
  static List<SignalRoute> findRoutes(DesiredState desired, String signal, long tick) {
    Set<SignalRoute> routes = new LinkedHashSet<>();
    for (GatewayAssignment.GroupPlan group : streamGroups(desired).toList()) {
      for (GatewayAssignment.GroupRevision revision : group.revisions().reversed()) {
        for (GatewayAssignment.SignalPlan plan : revision.signals()) {
          if (plan.name().equals(signal)) {
            routes.add(
                new SignalRoute(group.groupId(), group.name(), plan.streamId(), plan.consumers()));
          }
        }
        if (revision.epoch().activationTick() <= tick) {
          break;
        }
      }
    }
    return List.copyOf(routes);
  }

  /**
   * Returns a number that is equal for routes with the same stream for each consumer. It is 0 if a
   * consumer may change its stream.
   */
  static long computeDigest(List<SignalRoute> routes) {
    Map<String, Integer> streamIdsByConsumer = new TreeMap<>();
    for (SignalRoute route : routes) {
      for (String consumer : route.consumers) {
        if (streamIdsByConsumer.computeIfAbsent(consumer, _ -> route.streamId) != route.streamId) {
          return 0;
        }
      }
    }
    byte[] text = streamIdsByConsumer.toString().getBytes(StandardCharsets.UTF_8);
    return HexFormat.fromHexDigitsToLong(Sha256.computeHex(text), 0, 2 * Long.BYTES) | 1;
  }

  /** Returns the running groups, and then those of each transition. */
  static Stream<GatewayAssignment.GroupPlan> streamGroups(DesiredState desired) {
    return Stream.concat(
        desired.deployment().groups().values().stream(),
        desired.transitions().stream().flatMap(transition -> transition.groups().stream()));
  }
}
