package io.bumpless.manager.membership;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Follows for how long each gateway has been up or lost, as this leader has seen it. */
final class GatewayAvailability {
  /**
   * In repair delays: how long a state lasts before groups give up or regain a balanced placement.
   */
  private static final int LASTING_DELAY_FACTOR = 6;

  enum State {
    /** It has been up for long enough to take load from others. */
    STABLE,
    UP,
    /** It is up, but stalls more than the others. */
    SLOW,
    /** It may be restarting, or its whole zone is down. Its groups wait for it. */
    DOWN,
    /** It has been down for the repair delay. */
    LOST,
    /** It has been lost for so long that a replacement may share a zone with another member. */
    ABANDONED;

    boolean isUp() {
      return this == STABLE || this == UP || this == SLOW;
    }

    boolean isLost() {
      return this == LOST || this == ABANDONED;
    }
  }

  private record Period(State state, long startNs) {}

  private final long lastingNs;
  private final Map<String, Period> periodsByGateway = new HashMap<>();

  GatewayAvailability(Duration repairDelay) {
    lastingNs = LASTING_DELAY_FACTOR * repairDelay.toNanos();
  }

  /** Takes {@code observation}, and returns the state of every gateway. */
  Map<String, State> updateStates(
      Topology topology, Observation observation, SlowGateways slowGateways, long nowNs) {
    Map<String, State> states = new HashMap<>();
    for (Topology.Node node : topology.nodes()) {
      if (node.role() == NodeRole.GATEWAY) {
        State observed = observeState(node.name(), observation, slowGateways);
        Period period =
            periodsByGateway.merge(
                node.name(),
                new Period(observed, nowNs),
                (known, started) -> known.state() == observed ? known : started);
        boolean isLasting = nowNs - period.startNs() >= lastingNs;
        states.put(
            node.name(),
            switch (observed) {
              case UP -> isLasting ? State.STABLE : State.UP;
              case LOST -> isLasting ? State.ABANDONED : judgeLoss(node, topology, observation);
              default -> observed;
            });
      }
    }
    return states;
  }

  private static State observeState(
      String gateway, Observation observation, SlowGateways slowGateways) {
    if (observation.isUp(gateway)) {
      return slowGateways.isSlow(gateway) ? State.SLOW : State.UP;
    }
    return observation.lostNodes().contains(gateway) ? State.LOST : State.DOWN;
  }

  /** A zone that is cut off usually returns whole, and changing all its groups twice costs more. */
  private static State judgeLoss(
      Topology.Node gateway, Topology topology, Observation observation) {
    var others =
        topology.nodes().stream()
            .filter(node -> node.role() != NodeRole.MANAGER && node.zone().equals(gateway.zone()))
            .map(Topology.Node::name)
            .filter(name -> !name.equals(gateway.name()))
            .toList();
    return !others.isEmpty() && others.stream().noneMatch(observation::isUp)
        ? State.DOWN
        : State.LOST;
  }
}
