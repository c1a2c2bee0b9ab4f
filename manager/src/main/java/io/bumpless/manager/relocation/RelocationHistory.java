package io.bumpless.manager.relocation;

import io.bumpless.protocol.api.Relocation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The hysteresis that follows from the logged relocations, so that it outlasts a leader. */
final class RelocationHistory {
  /** A spare is judged as a busy worker only on measurements from after its move. */
  private static final long BASE_HOLD_US = Duration.ofSeconds(10).toNanos() / 1000;

  /** Replicas that move again within this many holds may be what makes their workers slow. */
  private static final int REPEAT_HOLD_COUNT = 6;

  private static final int MAX_REPEAT_COUNT = 9;

  /** Slow steps cannot be measured on an idle worker, so it is no spare for this long. */
  private static final long QUARANTINE_US = Duration.ofMinutes(10).toNanos() / 1000;

  private final long unixUs;
  private final long lastSequence;

  /** To or from each worker. Rebalancing may have returned the replicas that left one. */
  private final Map<String, Relocation> lastRelocations = new HashMap<>();

  private final Map<String, Relocation> lastDepartures = new HashMap<>();

  /** Takes the {@code relocations} in their order, and judges them at {@code unixUs}. */
  RelocationHistory(List<Relocation> relocations, long unixUs) {
    this.unixUs = unixUs;
    lastSequence = relocations.isEmpty() ? 0 : relocations.getLast().sequence();
    for (Relocation relocation : relocations) {
      lastRelocations.put(relocation.spare(), relocation);
      lastRelocations.put(relocation.worker(), relocation);
      lastDepartures.put(relocation.worker(), relocation);
    }
  }

  /** Returns true if the replicas of {@code worker} have moved too recently to move again. */
  boolean isHeld(String worker) {
    Relocation previous = lastRelocations.get(worker);
    return previous != null && getAgeUs(previous) < getHoldUs(previous);
  }

  boolean isQuarantined(String spare) {
    Relocation departure = lastDepartures.get(spare);
    return departure != null
        && departure.cause() == Relocation.Cause.SLOW_STEPS
        && getAgeUs(departure) < QUARANTINE_US;
  }

  /** Returns the record of the relocation with {@code index} among those that start now. */
  Relocation createRelocation(
      int index, SlowNodeDetector.SlowNode worker, String spare, int replicaCount) {
    return new Relocation(
        lastSequence + 1 + index,
        unixUs,
        worker.name(),
        spare,
        worker.cause(),
        worker.latenessUs(),
        replicaCount,
        countRepeats(worker.name()));
  }

  private int countRepeats(String worker) {
    Relocation previous = lastRelocations.get(worker);
    return previous != null && getAgeUs(previous) < REPEAT_HOLD_COUNT * getHoldUs(previous)
        ? Math.min(MAX_REPEAT_COUNT, previous.repeatCount() + 1)
        : 0;
  }

  private static long getHoldUs(Relocation previous) {
    return BASE_HOLD_US << previous.repeatCount();
  }

  /** A clock that was set back must not hold replicas until it has caught up. */
  private long getAgeUs(Relocation relocation) {
    return Math.abs(unixUs - relocation.unixUs());
  }
}
