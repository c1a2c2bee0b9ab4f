package io.bumpless.gateway.delivery;

import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.GatewayReport.SubstationStatus;
import io.bumpless.protocol.ResultPeerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one group and each of its substations have done lately, in intervals of one second. */
final class RecentActivity {
  private static final int GROUP_INTERVAL_COUNT = 3;
  private static final int SUBSTATION_INTERVAL_COUNT = 60;

  /** A gateway and a client may both see one miss, so the higher of their counts is taken. */
  private record Misses(SlidingCount observed, SlidingCount reported) {
    Misses(int intervalCount) {
      this(new SlidingCount(intervalCount), new SlidingCount(intervalCount));
    }

    void finishInterval() {
      observed.finishInterval();
      reported.finishInterval();
    }

    long getCount() {
      return Math.max(observed.getSum(), reported.getSum());
    }
  }

  final SubstationAlarms alarms = new SubstationAlarms();

  private final SlidingCount onTime = new SlidingCount(GROUP_INTERVAL_COUNT);
  private final SlidingCount failed = new SlidingCount(GROUP_INTERVAL_COUNT);
  private final Misses misses = new Misses(GROUP_INTERVAL_COUNT);
  private final Map<String, Misses> missesBySubstation = new HashMap<>();

  private @Nullable GroupRevision revision;

  /** Per substation of {@link #revision}. */
  private long[] silentTickCounts = {};

  private long maxLatencyUs;
  private long intervalMaxLatencyUs;

  void recordInputs(PendingTick sealed) {
    if (revision == null || revision.epoch().number() != sealed.revision.epoch().number()) {
      switchRevision(sealed.revision);
    }
    for (int index = 0; index < silentTickCounts.length; index++) {
      silentTickCounts[index] =
          sealed.hasInput(index) ? 0 : silentTickCounts[index] + sealed.endTick - sealed.tick;
    }
  }

  void recordOnTimeCommand() {
    onTime.increment();
  }

  void recordFailedCommand() {
    failed.increment();
  }

  /**
   * Records a failed command for an accepted input. The group counts it as failed, not as missed.
   */
  void recordFailedCycle(String substation) {
    getMisses(substation).observed().increment();
  }

  void recordLateCommand(String substation) {
    misses.observed().increment();
    getMisses(substation).observed().increment();
  }

  void recordReportedMiss(String substation) {
    misses.reported().increment();
    getMisses(substation).reported().increment();
  }

  /** Records the time from the start of a tick to its last command. */
  void recordLatency(long latencyUs) {
    intervalMaxLatencyUs = Math.max(intervalMaxLatencyUs, latencyUs);
  }

  void finishInterval() {
    maxLatencyUs = intervalMaxLatencyUs;
    intervalMaxLatencyUs = 0;
    alarms.finishInterval();
    onTime.finishInterval();
    failed.finishInterval();
    misses.finishInterval();
    missesBySubstation.values().forEach(Misses::finishInterval);
    missesBySubstation.values().removeIf(each -> each.getCount() == 0);
  }

  GatewayReport.CycleStatistics getStatistics(
      ResultPeerMessage.GroupCounts counts, long backlogTickCount, int bindingCount) {
    return new GatewayReport.CycleStatistics(
        counts.lateCount(),
        counts.failed().count(),
        maxLatencyUs,
        bindingCount,
        new GatewayReport.RecentCycles(
            onTime.getSum(),
            misses.getCount(),
            failed.getSum(),
            backlogTickCount,
            listSubstations()));
  }

  private List<SubstationStatus> listSubstations() {
    List<SubstationStatus> statuses = new ArrayList<>();
    for (int index = 0; revision != null && index < silentTickCounts.length; index++) {
      long silentTickCount =
          silentTickCounts[index] < revision.timing().rateHz() ? 0 : silentTickCounts[index];
      if (silentTickCount == 0 && missesBySubstation.isEmpty() && alarms.isEmpty()) {
        continue;
      }
      String name = revision.substations().get(index).name();
      Misses own = missesBySubstation.get(name);
      String alarm = alarms.describeAlarms(name);
      if (silentTickCount > 0 || own != null || !alarm.isEmpty()) {
        statuses.add(
            new SubstationStatus(name, silentTickCount, own == null ? 0 : own.getCount(), alarm));
      }
    }
    return statuses;
  }

  private Misses getMisses(String substation) {
    return missesBySubstation.computeIfAbsent(
        substation, _ -> new Misses(SUBSTATION_INTERVAL_COUNT));
  }

  private void switchRevision(GroupRevision next) {
    Map<String, Long> countsByName = new HashMap<>();
    for (int index = 0; revision != null && index < silentTickCounts.length; index++) {
      countsByName.put(revision.substations().get(index).name(), silentTickCounts[index]);
    }
    revision = next;
    silentTickCounts = new long[next.substations().size()];
    for (int index = 0; index < silentTickCounts.length; index++) {
      silentTickCounts[index] = countsByName.getOrDefault(next.substations().get(index).name(), 0L);
    }
  }
}
