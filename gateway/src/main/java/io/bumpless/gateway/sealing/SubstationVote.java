package io.bumpless.gateway.sealing;

import io.bumpless.protocol.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the substations of a group that a majority of members reports, so that one isolated gateway
 * decides nothing. A substation is identified by its input stream.
 */
final class SubstationVote {
  private record Report(List<Integer> streamIds, long expiryNs) {}

  private final Members members;

  /** Only the reports that name a substation. */
  private final Map<String, Report> reportsByGateway = new HashMap<>();

  SubstationVote(Members members) {
    this.members = members;
  }

  List<Integer> getLocalStreamIds() {
    Report report = reportsByGateway.get(members.getOwnName());
    return report == null ? List.of() : report.streamIds();
  }

  void setLocalStreamIds(List<Integer> streamIds) {
    setReport(members.getOwnName(), streamIds, Long.MAX_VALUE);
  }

  void addReport(String gateway, List<Integer> streamIds, long nowNs) {
    setReport(gateway, streamIds, nowNs + BacklogLimit.REPORT_TIMEOUT_NS);
  }

  Set<Integer> findMajorityStreamIds(long nowNs) {
    if (reportsByGateway.isEmpty()) {
      return Set.of();
    }
    Membership membership = members.getCurrent();
    Map<Integer, Integer> reportCounts = new HashMap<>();
    for (String gateway : membership.gateways()) {
      Report report = reportsByGateway.get(gateway);
      if (report != null && report.expiryNs() > nowNs) {
        report.streamIds().forEach(streamId -> reportCounts.merge(streamId, 1, Integer::sum));
      }
    }
    reportCounts.values().removeIf(count -> !membership.isMajority(count));
    return reportCounts.keySet();
  }

  private void setReport(String gateway, List<Integer> streamIds, long expiryNs) {
    if (streamIds.isEmpty()) {
      reportsByGateway.remove(gateway);
    } else {
      reportsByGateway.put(gateway, new Report(streamIds, expiryNs));
    }
  }
}
