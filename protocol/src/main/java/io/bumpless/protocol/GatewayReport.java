package io.bumpless.protocol;

import io.bumpless.protocol.api.HistoryStatus;
import java.util.List;

/** From a gateway to a manager. */
public sealed interface GatewayReport extends Message {

  /**
   * The answer to a {@link GatewayCommand.Poll}.
   *
   * @param assignmentVersion the assignment that is in effect and fsynced, or 0
   * @param retainedBytes disk space of the seal log
   * @param clusterRevision the revision of this gateway's cluster file
   */
  record Status(
      long sequence,
      long unixUs,
      long assignmentVersion,
      List<GroupStatus> groups,
      long retainedBytes,
      long retentionLimitBytes,
      long divergenceCount,
      long clusterRevision,
      HistoryStatus history)
      implements GatewayReport {}

  /**
   * One group, as this gateway knows it.
   *
   * @param isVoter false while the gateway recovers after a restart
   * @param sealedTick every tick up to this one is decided
   * @param epoch the newest epoch for which the group has sealed a go; number 0 if none
   * @param resultTick the results of every tick up to this one are fsynced in this gateway's result
   *     log
   */
  record GroupStatus(
      int groupId,
      boolean isVoter,
      long sealedTick,
      Epoch epoch,
      long resultTick,
      CycleStatistics cycles) {}

  /**
   * Cycle counts since the gateway started, and the latency from the start of a tick to its
   * commands at this gateway over the last second.
   *
   * @param refusedCount cycles sealed without an input, whether or not the substation sent one
   * @param lateCount cycles that clients reported as late or refused
   */
  record CycleStatistics(
      long acceptedCount,
      long refusedCount,
      long lateCount,
      long failedCount,
      long medianLatencyUs,
      long maxLatencyUs) {}
}
