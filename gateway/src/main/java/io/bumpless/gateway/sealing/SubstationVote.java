package io.bumpless.gateway.sealing;

import java.util.ArrayList;
import java.util.Collections;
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
  private final List<Report> reportsByMember;
  private boolean hasReportedStreams;

  SubstationVote(Members members) {
    this.members = members;
    reportsByMember =
        new ArrayList<>(
            Collections.nCopies(members.getCount(), new Report(List.of(), Long.MIN_VALUE)));
  }

  List<Integer> getLocalStreamIds() {
    return reportsByMember.get(members.getOwnIndex()).streamIds();
  }

  void setLocalStreamIds(List<Integer> streamIds) {
    setReport(members.getOwnIndex(), new Report(streamIds, Long.MAX_VALUE));
  }

  void addReport(int memberIndex, List<Integer> streamIds, long nowNs) {
    setReport(memberIndex, new Report(streamIds, nowNs + BacklogLimit.REPORT_TIMEOUT_NS));
  }

  Set<Integer> findMajorityStreamIds(long nowNs) {
    if (!hasReportedStreams) {
      return Set.of();
    }
    Map<Integer, Integer> memberMasks = new HashMap<>();
    for (int index = 0; index < reportsByMember.size(); index++) {
      Report report = reportsByMember.get(index);
      if (report.expiryNs() > nowNs) {
        for (Integer streamId : report.streamIds()) {
          memberMasks.merge(streamId, 1 << index, (first, second) -> first | second);
        }
      }
    }
    memberMasks.values().removeIf(memberMask -> !members.isMajority(memberMask));
    return memberMasks.keySet();
  }

  private void setReport(int memberIndex, Report report) {
    reportsByMember.set(memberIndex, report);
    hasReportedStreams = reportsByMember.stream().anyMatch(each -> !each.streamIds().isEmpty());
  }
}
