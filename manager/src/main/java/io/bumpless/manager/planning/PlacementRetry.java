package io.bumpless.manager.planning;

import io.bumpless.manager.LeaderContext;
import java.util.OptionalLong;

/**
 * Decides whether one change's refusal is final. A worker counts as down after a pause of a second,
 * its own or the leader's, so a placement that failed without it is repeated for up to the repair
 * delay.
 */
public final class PlacementRetry {
  public static final long INTERVAL_NS = 500_000_000;

  private final LeaderContext context;

  /** When the first attempt with an undecided worker started. */
  private OptionalLong firstAttemptNs = OptionalLong.empty();

  private boolean isAttemptProvisional;

  public PlacementRetry(LeaderContext context) {
    this.context = context;
  }

  /** Call it in the turn of {@link PlanningService#placeChange}. */
  public void recordAttempt(Inspection inspection) {
    isAttemptProvisional = false;
    if (inspection.errors().isEmpty() && context.monitor().hasUndecidedWorkers()) {
      long nowNs = context.environment().clock().getMonotonicNs();
      firstAttemptNs = OptionalLong.of(firstAttemptNs.orElse(nowNs));
      isAttemptProvisional =
          nowNs - firstAttemptNs.getAsLong() < context.settings().repairDelay().toNanos();
    }
  }

  /** Returns true if {@code plan}, the result of the last attempt, calls for another. */
  public boolean isRetryRequired(Plan plan) {
    return isAttemptProvisional && plan.transition() == null;
  }
}
