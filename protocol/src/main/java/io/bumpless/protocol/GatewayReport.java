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
   * @param missingHistoryTickCount ticks, summed over hosted and ended groups, whose retained
   *     results and inputs this gateway has yet to copy from its peers and fsync
   * @param incarnation a random identifier of this process
   */
  record Status(
      long sequence,
      long unixUs,
      long assignmentVersion,
      List<GroupStatus> groups,
      long retainedBytes,
      long retentionLimitBytes,
      long divergenceCount,
      StreamReport streams,
      long clusterRevision,
      HistoryStatus history,
      long missingHistoryTickCount,
      long incarnation)
      implements GatewayReport {}

  /** The answer to one offer of a {@link GatewayCommand.OfferSignal}. */
  record SignalOutcome(SignalOffer offer, SignalOffer.Outcome outcome) implements GatewayReport {}

  /** Asks the leader which workers publish {@code components}, to which clients subscribe. */
  record LocateOutputs(List<String> components) implements GatewayReport {}

  /**
   * One group, as this gateway knows it.
   *
   * @param isVoter false while the gateway recovers after a restart
   * @param membershipVersion the version of the members whose first tick this gateway has reached,
   *     with all earlier records fsynced
   * @param sealedTick every tick up to this one is decided
   * @param unappliedEpochs those with a sealed go whose activation tick the assignment lacks,
   *     ascending
   * @param resultTick the results of every tick up to this one are fsynced in this gateway's result
   *     log
   * @param laggingMembers those whose votes have recently reached this gateway too late for a cycle
   *     to depend on them
   * @param lateProducers the slow components whose output has recently not reached this gateway by
   *     its due tick
   */
  record GroupStatus(
      int groupId,
      boolean isVoter,
      long membershipVersion,
      long sealedTick,
      List<Epoch> unappliedEpochs,
      long resultTick,
      Refusal refusal,
      List<String> laggingMembers,
      List<String> lateProducers,
      CycleStatistics cycles) {}

  /** Why a group refuses inputs that arrive in time. */
  enum Refusal {
    NONE,
    /** Its commands are too far behind for a new input to be on time. */
    BACKLOG,
    /** It has used its share of the seal log, and needs a cut. */
    SEAL_LOG_FULL
  }

  /**
   * Cycle counts over the group's life, and the worst latency from the start of a tick to its
   * commands at this gateway over the last second. The members of a group share and store the
   * counts, so the highest of theirs is the group's.
   *
   * @param lateCount cycles that clients reported as late or refused
   * @param bindingCount the pairs of a substation and a client that are attached to this gateway
   *     now
   */
  record CycleStatistics(
      long lateCount, long failedCount, long maxLatencyUs, int bindingCount, RecentCycles recent) {}

  /**
   * A group's cycles in the last three seconds.
   *
   * @param onTimeCount accepted inputs whose command reached this gateway by the deadline
   * @param missedCount cycles whose command reached this gateway late, or that clients reported as
   *     late or refused
   * @param backlogTickCount sealed ticks with inputs that have no command yet
   * @param substations only those that are silent, have missed cycles or have an alarm
   */
  record RecentCycles(
      long onTimeCount,
      long missedCount,
      long failedCount,
      long backlogTickCount,
      List<SubstationStatus> substations) {
    public static final RecentCycles NONE = new RecentCycles(0, 0, 0, 0, List.of());
  }

  /**
   * One substation, as this gateway sees it.
   *
   * @param silentTickCount sealed ticks since its last accepted input; 0 if they last less than a
   *     second
   * @param missedCount its missed cycles in the last minute
   * @param alarm what its clients have reported in the last seconds; empty if nothing
   */
  record SubstationStatus(String name, long silentTickCount, long missedCount, String alarm) {}
}
