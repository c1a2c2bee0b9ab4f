package io.bumpless.gateway.sealing;

import io.bumpless.gateway.delivery.SubstationProbe;
import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the substations that are cut off together with a member, long before their heartbeats are
 * overdue. While a member lags, it pings those whose inputs are missing. One that merely has no
 * input answers, and so is still waited for.
 */
final class LostSiteDetector {
  /** A client's event loop may take this long to answer, however short the input wait is. */
  private static final long MIN_PING_TIMEOUT_NS = 20_000_000;

  private final InputSources sources;
  private final PeerLateness lateness;
  private final SubstationProbe probe;

  /** The substations that had sent no input of the last tick before {@link #checkedEndTick}. */
  private List<InputSources.Source> missingSources = List.of();

  private long checkedEndTick;
  private long nextTimeoutNs = Long.MAX_VALUE;

  LostSiteDetector(InputSources sources, PeerLateness lateness, SubstationProbe probe) {
    this.sources = sources;
    this.lateness = lateness;
    this.probe = probe;
  }

  /** Returns the monotonic time at which the next ping times out, or {@link Long#MAX_VALUE}. */
  long getNextTimeoutNs() {
    return nextTimeoutNs;
  }

  /** Returns the lost substations, when the ticks before {@code endTick} are decided. */
  List<InputSources.Source> findLostSources(long endTick, Timing timing, long nowNs) {
    nextTimeoutNs = Long.MAX_VALUE;
    if (!lateness.hasMemberBefore(endTick)) {
      return List.of();
    }
    if (endTick != checkedEndTick) {
      checkedEndTick = endTick;
      missingSources = sources.listSourcesWithoutInput(endTick - 1);
    }
    if (missingSources.isEmpty()) {
      return missingSources;
    }
    // A client whose inputs can arrive in time has a round trip of at most two input waits.
    long timeoutNs = Math.max(MIN_PING_TIMEOUT_NS, 2000 * timing.inputWaitUs());
    List<InputSources.Source> lostSources = new ArrayList<>();
    for (InputSources.Source source : missingSources) {
      long pingNs = probe.pingSubstation(source.name);
      if (pingNs <= nowNs - timeoutNs) {
        lostSources.add(source);
      } else if (pingNs != SubstationProbe.UNKNOWN) {
        nextTimeoutNs = Math.min(nextTimeoutNs, pingNs + timeoutNs);
      }
    }
    return lateness.hasSilentMember(nowNs) ? lostSources : List.of();
  }
}
