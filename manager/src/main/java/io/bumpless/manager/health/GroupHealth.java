package io.bumpless.manager.health;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.api.Problem;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The health of one input group, as a function of its members' reports. */
public final class GroupHealth {
  /** The promised share of on-time cycles is 99.9%. */
  private static final int CYCLES_PER_TOLERATED_MISS = 1000;

  private static final long MAX_SEALING_LEAD_US = 1_000_000;
  private static final long MAX_SEALING_LAG_US = 1_000_000;

  private final GatewayAssignment.GroupPlan group;
  private final Observation observation;
  private final Map<String, GatewayReport.GroupStatus> members;
  private final Timing timing;
  private final GatewayReport.RecentCycles recent;

  GroupHealth(GatewayAssignment.GroupPlan group, Observation observation) {
    this.group = group;
    this.observation = observation;
    members = observation.getMembers(group);
    timing = group.revisions().getLast().timing();
    // The median member, so that one wrong clock or isolated gateway changes nothing.
    recent =
        members.values().stream()
            .map(member -> member.cycles().recent())
            .sorted(Comparator.comparingLong(GatewayReport.RecentCycles::onTimeCount))
            .skip(members.size() / 2)
            .findFirst()
            .orElse(GatewayReport.RecentCycles.NONE);
  }

  public GatewayAssignment.GroupPlan getGroup() {
    return group;
  }

  public String getName() {
    return group.name();
  }

  public List<GatewayAssignment.SubstationPlan> getSubstations() {
    return group.revisions().getLast().substations();
  }

  public GatewayReport.RecentCycles getRecentCycles() {
    return recent;
  }

  /** Without a majority no tick is sealed, so no gateway can tell whether a substation sends. */
  public boolean isReported() {
    return hasMajority();
  }

  /** Returns the worst recent latency, or the length of an overdue backlog if that is longer. */
  public long getLatencyUs() {
    long deliveredUs =
        members.values().stream()
            .mapToLong(member -> member.cycles().maxLatencyUs())
            .sorted()
            .skip(Math.max(0, members.size() - 1) / 2)
            .findFirst()
            .orElse(0);
    return Math.max(deliveredUs, getOverdueBacklogUs());
  }

  boolean isDegraded() {
    return hasLostMember()
        || group.gateways().stream().anyMatch(gateway -> findDeficit(gateway).isPresent());
  }

  /** Returns true if the ticks of {@code group} are not being computed, whatever their outputs. */
  public static boolean isStalled(GatewayAssignment.GroupPlan group, Observation observation) {
    GroupHealth health = new GroupHealth(group, observation);
    return !health.hasMajority() || health.getOverdueBacklogUs() > 0;
  }

  boolean isUnavailable() {
    return !hasMajority() || haveCommandsStopped() || hasSealingStopped();
  }

  /** A voter that restarts needs every other member, so a majority is not enough. */
  Optional<String> findStopRefusal(String node) {
    if (!group.gateways().contains(node)) {
      return Optional.empty();
    }
    String prefix = "group " + group.name() + " would lose its majority";
    if (group.gateways().size() - 1 < group.getMajorityCount()) {
      return Optional.of(prefix);
    }
    return group.gateways().stream()
        .filter(gateway -> !gateway.equals(node))
        .flatMap(gateway -> findDeficit(gateway).or(() -> findVoteLag(gateway, node)).stream())
        .findFirst()
        .map(deficit -> prefix + " of recovered gateways: " + deficit);
  }

  void collectProblems(ProblemList problems) {
    String name = group.name();
    if (!hasMajority()) {
      problems.addProblem(
          Problem.Kind.NO_GATEWAY_MAJORITY,
          name,
          "group %s accepts no input: %d of its %d gateways can vote"
              .formatted(name, observation.getVoters(group).size(), group.gateways().size()));
    }
    if (hasLostMember()) {
      problems.addProblem(
          Problem.Kind.GATEWAY_MISSING,
          name,
          "group %s lacks a gateway: it has only %s, and no other can join it"
              .formatted(name, String.join(" and ", group.gateways())));
    }
    for (String gateway : group.gateways()) {
      findDeficit(gateway)
          .or(() -> findVoteLag(gateway, null))
          .ifPresent(
              deficit ->
                  problems.addProblem(
                      Problem.Kind.GATEWAY_MISSING,
                      name,
                      "group " + name + " lacks a gateway: " + deficit));
    }
    if (!getSubstations().isEmpty()) {
      collectCycleProblems(problems);
      collectLateOutputs(problems);
    }
    for (GatewayReport.SubstationStatus substation : recent.substations()) {
      if (!substation.alarm().isEmpty()) {
        problems.addProblem(
            Problem.Kind.SUBSTATION_ALARM,
            substation.name(),
            substation.name() + " reports: " + substation.alarm());
      }
      if (substation.silentTickCount() > 0) {
        problems.addProblem(
            Problem.Kind.SUBSTATION_SILENT,
            substation.name(),
            "no input of "
                + substation.name()
                + " has been accepted for "
                + timing.getStartUs(substation.silentTickCount()) / 1_000_000
                + " s");
      }
    }
  }

  private void collectCycleProblems(ProblemList problems) {
    String name = group.name();
    String counts =
        recent.missedCount()
            + " cycles were late or refused and "
            + recent.failedCount()
            + " failed in the last 3 s";
    if (hasSealingStopped()) {
      problems.addProblem(
          Problem.Kind.COMMANDS_STOPPED,
          name,
          "group %s gets no command on time: it has sealed no tick of the last %d s; check its gateways' clocks, disks and links"
              .formatted(name, getSealingLagUs() / 1_000_000));
    } else if (haveCommandsStopped()) {
      problems.addProblem(
          Problem.Kind.COMMANDS_STOPPED,
          name,
          "group %s gets %s on time: %s, and %d ticks are unanswered"
              .formatted(
                  name,
                  recent.onTimeCount() == 0 ? "no command" : "only some of its commands",
                  counts,
                  recent.backlogTickCount()));
    } else if ((recent.missedCount() + recent.failedCount()) * CYCLES_PER_TOLERATED_MISS
        > recent.onTimeCount()) {
      problems.addProblem(Problem.Kind.CYCLES_MISSED, name, "in group " + name + ", " + counts);
    }
    long leadUs = getSealingLeadUs();
    if (leadUs > MAX_SEALING_LEAD_US + timing.getStartUs(2)) {
      problems.addProblem(
          Problem.Kind.INPUTS_REFUSED,
          name,
          "group %s refuses inputs for %d more seconds: its gateways sealed those ticks while their clocks were fast"
              .formatted(name, leadUs / 1_000_000));
    }
    for (GatewayReport.GroupStatus member : members.values()) {
      String cause =
          switch (member.refusal()) {
            case NONE -> "";
            case BACKLOG -> "its workers have caught up";
            case SEAL_LOG_FULL -> "a checkpoint frees its seal log";
          };
      if (!cause.isEmpty()) {
        problems.addProblem(
            Problem.Kind.INPUTS_REFUSED, name, "group " + name + " refuses inputs until " + cause);
      }
    }
  }

  /** An output that only a minority of the members lacks is sealed. */
  private void collectLateOutputs(ProblemList problems) {
    Map<String, Integer> memberCountsByProducer = new HashMap<>();
    for (GatewayReport.GroupStatus member : members.values()) {
      for (String producer : member.lateProducers()) {
        if (memberCountsByProducer.merge(producer, 1, Integer::sum) == group.getMajorityCount()) {
          problems.addProblem(
              Problem.Kind.SLOW_OUTPUT_LATE,
              producer,
              "an output of %s was late, so its consumers in group %s have kept an older value"
                  .formatted(producer, group.name()));
        }
      }
    }
  }

  /** Returns by how much the sealed ticks are ahead of the clocks of all members that report. */
  private long getSealingLeadUs() {
    return computeSealingLeadsUs().min().orElse(0);
  }

  /** Returns by how much the sealed ticks are behind the clocks of all members that report. */
  private long getSealingLagUs() {
    return -computeSealingLeadsUs().max().orElse(0);
  }

  private LongStream computeSealingLeadsUs() {
    return members.entrySet().stream()
        .mapToLong(
            member ->
                timing.getStartUs(member.getValue().sealedTick())
                    - requireNonNull(observation.gateways().get(member.getKey())).unixUs());
  }

  /**
   * An unsealed tick is in no gateway's counts unless a client reports it. Sealing also lags behind
   * clocks that have stepped forward, but then commands are on time or all substations are silent.
   */
  private boolean hasSealingStopped() {
    return recent.onTimeCount() == 0
        && hasMajority()
        && getSealingLagUs() > MAX_SEALING_LAG_US + timing.deadlineUs() + timing.getStartUs(2)
        && recent.substations().stream().filter(status -> status.silentTickCount() > 0).count()
            < getSubstations().size();
  }

  /** Returns what {@code gateway} lacks to count as recovered. */
  private Optional<String> findDeficit(String gateway) {
    GatewayReport.Status status = observation.gateways().get(gateway);
    GatewayReport.GroupStatus member = members.get(gateway);
    if (status == null) {
      return Optional.of(gateway + " is down");
    }
    if (member == null || !member.isVoter()) {
      return Optional.of(gateway + " cannot vote yet");
    }
    if (member.membershipVersion() != group.targetMembership().version()) {
      return Optional.of(gateway + " has not completed the change of members yet");
    }
    return findHistoryDeficit(gateway, status);
  }

  /**
   * Names a member other than {@code stoppedNode} that cannot rely on the votes of {@code voter}.
   */
  private Optional<String> findVoteLag(String voter, @Nullable String stoppedNode) {
    return members.entrySet().stream()
        .filter(
            member ->
                !member.getKey().equals(stoppedNode)
                    && member.getValue().isVoter()
                    && member.getValue().laggingMembers().contains(voter))
        .findFirst()
        .map(
            member ->
                "the votes of %s do not reach %s in time; check its disk and links"
                    .formatted(
                        voter, member.getKey().equals(voter) ? "its seal log" : member.getKey()));
  }

  static Optional<String> findHistoryDeficit(String gateway, GatewayReport.Status status) {
    return status.missingHistoryTickCount() == 0
        ? Optional.empty()
        : Optional.of(
            gateway
                + " has "
                + status.missingHistoryTickCount()
                + " ticks of history left to copy");
  }

  private boolean hasLostMember() {
    return group.gateways().size() < group.initialGateways().size();
  }

  private boolean hasMajority() {
    return group.targetMembership().isMajority(observation.getVoters(group).size());
  }

  private boolean haveCommandsStopped() {
    return getOverdueBacklogUs() > 0
        || (recent.onTimeCount() == 0 && recent.missedCount() + recent.failedCount() > 0);
  }

  /** Returns 0 while the oldest unanswered tick can still be on time. */
  private long getOverdueBacklogUs() {
    long ageUs = timing.getStartUs(Math.max(0, recent.backlogTickCount() - 1));
    return ageUs > timing.deadlineUs() ? ageUs : 0;
  }
}
