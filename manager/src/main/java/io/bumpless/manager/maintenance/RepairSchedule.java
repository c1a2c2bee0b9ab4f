package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DesiredState;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Skips the planning of repairs while it would repeat a result that had nothing to do. */
final class RepairSchedule {
  /** The sizes of states also affect a placement, but change slowly. */
  private static final long MAX_INTERVAL_NS = 30_000_000_000L;

  private static final long REBALANCING_INTERVAL_NS = 2_000_000_000;

  /** What a plan depends on, beside the placement and the reports that a screen sees. */
  private record Nodes(Set<String> up, Set<String> lost, Set<String> slow, List<String> drained) {}

  private record IdleRound(DesiredState desired, Nodes nodes, long timeNs) {}

  private @Nullable IdleRound idleRound;
  private @Nullable IdleRound startedRound;

  /** Returns false if the round of {@code nowNs} need not plan repairs. */
  boolean startRound(
      DesiredState desired,
      Observation observation,
      Set<String> slowNodes,
      boolean isUnusual,
      long nowNs) {
    Nodes nodes =
        new Nodes(
            observation.workers().keySet(),
            observation.lostNodes(),
            Set.copyOf(slowNodes),
            desired.drainedNodes());
    boolean isRepeated =
        !isUnusual
            && idleRound != null
            && nodes.equals(idleRound.nodes())
            && nowNs - idleRound.timeNs() < getIntervalNs(idleRound.desired(), desired);
    if (!isRepeated) {
      idleRound = null;
      startedRound = isUnusual ? null : new IdleRound(desired, nodes, nowNs);
    }
    return !isRepeated;
  }

  /**
   * A change places its own components, so only a rebalancing can follow, and only after its end.
   */
  private static long getIntervalNs(DesiredState planned, DesiredState desired) {
    return !desired.transitions().isEmpty()
            || (planned.transitions().isEmpty()
                && desired.deployment().hasSamePlacement(planned.deployment()))
        ? MAX_INTERVAL_NS
        : REBALANCING_INTERVAL_NS;
  }

  /** Records that the round which was started last has found nothing to do. */
  void recordIdleRound() {
    idleRound = startedRound;
  }
}
