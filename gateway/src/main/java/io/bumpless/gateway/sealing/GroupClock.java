package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import java.util.List;
import org.agrona.collections.Object2LongHashMap;

/**
 * Estimates the present from the clocks of a group's gateways and the substations' inputs. It takes
 * the second highest of them, so no single wrong clock moves the estimate.
 */
final class GroupClock {
  private static final long UNKNOWN = Long.MIN_VALUE;

  /** Each peer's Unix time minus this gateway's monotonic time. */
  private final Object2LongHashMap<String> offsetsUsByGateway = new Object2LongHashMap<>(UNKNOWN);

  private final Members members;
  private long ownOffsetUs = UNKNOWN;

  GroupClock(Members members) {
    this.members = members;
  }

  void addReading(String gateway, long unixUs, long nowNs) {
    offsetsUsByGateway.put(gateway, unixUs - nowNs / 1000);
  }

  void addOwnReading(long unixUs, long nowNs) {
    ownOffsetUs = unixUs - nowNs / 1000;
  }

  /** Returns the time that two clocks have reached, or that of the only known one. */
  long getConfirmedUs(long nowNs) {
    return findSecondHighestUs(UNKNOWN, nowNs);
  }

  long estimateTick(Timing timing, long newestInputTick, long nowNs) {
    return timing.getTickAt(findSecondHighestUs(timing.getStartUs(newestInputTick), nowNs));
  }

  private long findSecondHighestUs(long otherUs, long nowNs) {
    long highestUs = otherUs;
    long secondUs = UNKNOWN;
    List<String> hosts = members.getHosts();
    for (int index = 0; index < hosts.size(); index++) {
      String host = hosts.get(index);
      long offsetUs =
          host.equals(members.getOwnName()) ? ownOffsetUs : offsetsUsByGateway.getValue(host);
      if (offsetUs != UNKNOWN) {
        secondUs = Math.max(secondUs, Math.min(highestUs, nowNs / 1000 + offsetUs));
        highestUs = Math.max(highestUs, nowNs / 1000 + offsetUs);
      }
    }
    return secondUs == UNKNOWN ? highestUs : secondUs;
  }
}
