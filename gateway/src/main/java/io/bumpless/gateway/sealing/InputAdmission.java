package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.runtime.Clock;
import java.util.List;

/**
 * Decides which collected inputs a group accepts, from its log's space and its members' reports.
 */
final class InputAdmission {
  private final Clock clock;
  private final LogSpace logSpace;
  private final DecidedLog decided;
  private final BacklogLimit backlogLimit;
  private final SubstationVote stalledSubstations;
  private final SubstationVote onTimeSubstations;

  InputAdmission(Members members, DecidedLog decided, SealingContext context) {
    this.decided = decided;
    clock = context.environment().clock();
    logSpace = context.logSpace();
    backlogLimit = new BacklogLimit(members);
    stalledSubstations = new SubstationVote(members);
    onTimeSubstations = new SubstationVote(members);
  }

  /** See {@link BacklogLimit#setBacklog}. */
  boolean setBacklog(long tickCount, Timing timing) {
    return backlogLimit.setBacklog(tickCount, timing);
  }

  void setStalledSubstations(List<Integer> inputStreamIds) {
    stalledSubstations.setLocalStreamIds(inputStreamIds);
  }

  void setOnTimeSubstations(List<Integer> inputStreamIds) {
    onTimeSubstations.setLocalStreamIds(
        backlogLimit.isBackloggedLocally() ? inputStreamIds : List.of());
  }

  boolean isBackloggedLocally() {
    return backlogLimit.isBackloggedLocally();
  }

  List<Integer> getStalledStreamIds() {
    return stalledSubstations.getLocalStreamIds();
  }

  List<Integer> getOnTimeStreamIds() {
    return onTimeSubstations.getLocalStreamIds();
  }

  void addReport(String sender, GroupMessage.Progress progress, long nowNs) {
    backlogLimit.addReport(sender, progress.isBacklogged(), nowNs);
    stalledSubstations.addReport(sender, progress.stalledStreamIds(), nowNs);
    onTimeSubstations.addReport(sender, progress.onTimeStreamIds(), nowNs);
  }

  /** An on-time substation's inputs prolong no backlog, and its next command ends the refusal. */
  TickInputs selectAcceptedInputs(TickInputs inputs) {
    long nowNs = clock.getMonotonicNs();
    return switch (getRefusal()) {
      case SEAL_LOG_FULL -> new TickInputs();
      case BACKLOG ->
          inputs.filterStreams(onTimeSubstations.findMajorityStreamIds(nowNs)::contains);
      case NONE -> inputs.excludeStreams(stalledSubstations.findMajorityStreamIds(nowNs));
    };
  }

  GatewayReport.Refusal getRefusal() {
    if (logSpace.isExhaustedBy(decided)) {
      return GatewayReport.Refusal.SEAL_LOG_FULL;
    }
    return backlogLimit.isExceeded(clock.getMonotonicNs())
        ? GatewayReport.Refusal.BACKLOG
        : GatewayReport.Refusal.NONE;
  }
}
