package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GroupConfiguration;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.GroupMessage.Estimate;
import io.bumpless.protocol.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a gateway from voting until it knows everything that an earlier process may have voted for.
 * An old disk cannot be detected locally, so every start takes this path, and so does a gateway
 * that joins a group. It needs the answers of enough members to intersect every majority, and the
 * decisions that they report.
 *
 * <p>That holds for each set of members, except those that were decided after the answers. No
 * earlier process can have known of these.
 */
final class VoterRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoterRecovery.class);

  private final Members members;
  private final Consensus consensus;
  private final DecidedLog decided;
  private final GroupTimeline timeline;
  private final SealingContext context;
  private final boolean hasIntactLog;
  private final Map<String, GroupMessage.VoterState> answersByGateway = new HashMap<>();

  /** No earlier process has learned a decision from this tick on, among the recovered members. */
  private long recoveredEndTick;

  /** The newest version of the members whose recovery is fsynced. */
  private long durableVersion = -1;

  private boolean isDiskTrusted;

  VoterRecovery(
      Members members,
      Consensus consensus,
      DecidedLog decided,
      GroupTimeline timeline,
      StoredGroup stored,
      SealingContext context) {
    hasIntactLog = stored.hasRecords && !context.sealLog().getIntegrity().hasBitFlip();
    this.members = members;
    this.consensus = consensus;
    this.decided = decided;
    this.timeline = timeline;
    this.context = context;
  }

  /** Returns true if this gateway may vote in the oldest undecided tick, or could as a member. */
  boolean isRecovered() {
    return durableVersion >= members.getCurrent().version();
  }

  /** Continues from the own log alone, which an operator knows to be current. */
  void trustDisk() {
    if (isRecovered()) {
      return;
    }
    isDiskTrusted = hasIntactLog;
    if (!isDiskTrusted) {
      LOGGER.warn(
          "Not trusting the disk for group {}: its seal log was empty or corrupt at the start",
          timeline.getPlan().name());
    }
  }

  void requestStates() {
    if (consensus.getRecoveredVersion() < getNewestVersion()
        && !(hasEnoughAnswers(members.getCurrent())
            && hasEnoughAnswers(decided.getConfigurations().getNewest().membership()))) {
      members.sendToHosts(new GroupMessage.Recover(context.links().getIncarnation()));
    }
  }

  /**
   * Answers a peer, also while this member recovers itself, so that a total outage ends unattended.
   */
  void handleRecover(String gateway, GroupMessage.Recover request) {
    var state =
        new GroupMessage.VoterState(
            request.incarnation(),
            decided.getEndTick(),
            consensus.listOwnEstimates(),
            context.links().getPeerIncarnations());
    context.sealLog().runWhenDurable(() -> members.send(gateway, state));
  }

  void handleState(String gateway, GroupMessage.VoterState state) {
    if (state.incarnation() == context.links().getIncarnation()
        && consensus.getRecoveredVersion() < getNewestVersion()) {
      answersByGateway.putIfAbsent(gateway, state);
      discardEarlyAnswers();
    }
  }

  /**
   * Asks a restarted gateway again. Its answer may be from an old disk, and a decision that it
   * reported may now be known to nobody, so that waiting to fetch it would block the group for
   * good.
   */
  void discardState(String gateway) {
    answersByGateway.remove(gateway);
  }

  /** Lets this gateway vote among each further set of members for which it has recovered. */
  void finishIfComplete() {
    if (consensus.getRecoveredVersion() >= getNewestVersion()) {
      return;
    }
    GroupConfigurations configurations = decided.getConfigurations();
    boolean followsRecovered = false;
    for (GroupConfiguration configuration : configurations.listFrom(decided.getEndTick())) {
      Membership membership = configuration.membership();
      if (membership.version() > consensus.getRecoveredVersion()) {
        long entryTick = configuration.firstTick() - configurations.getWindowTicks();
        if (isDiskTrusted || (followsRecovered && entryTick >= recoveredEndTick)) {
          finishRecovery(membership, List.of());
        } else if (hasEnoughAnswers(membership) && hasReportedDecisions()) {
          List<Estimate> answers = listAnsweredEstimates(membership);
          recoveredEndTick = Math.max(recoveredEndTick, findEndTick(answers));
          finishRecovery(membership, answers);
        } else {
          return;
        }
      }
      followsRecovered = true;
    }
    answersByGateway.clear();
  }

  /**
   * Discards the answers whose sender still accepted an earlier process of another gateway. It may
   * since have decided with that process, in a round for which the other now has an old estimate.
   */
  private void discardEarlyAnswers() {
    Map<String, Long> incarnations = context.links().getPeerIncarnations();
    List<String> gatewaysWithEstimates =
        answersByGateway.entrySet().stream()
            .filter(answer -> !answer.getValue().estimates().isEmpty())
            .map(Map.Entry::getKey)
            .toList();
    for (String gateway : gatewaysWithEstimates) {
      answersByGateway
          .values()
          .removeIf(
              answer -> {
                Long accepted = answer.peerIncarnations().get(gateway);
                return accepted != null && !accepted.equals(incarnations.get(gateway));
              });
    }
  }

  private void finishRecovery(Membership membership, List<Estimate> answers) {
    consensus.recoverVotes(membership.version(), answers, recoveredEndTick);
    context
        .sealLog()
        .runWhenDurable(
            () -> {
              durableVersion = membership.version();
              context.onStatusChange().run();
            });
  }

  /**
   * Returns true if the answers intersect every majority that an earlier process may have been in.
   */
  private boolean hasEnoughAnswers(Membership membership) {
    GatewayAssignment.GroupPlan plan = timeline.getPlan();
    // After a change of members, this very process may have hosted the group before.
    boolean isOriginal = membership.version() == 0 && plan.targetMembership().version() == 0;
    if (isOriginal && plan.initialMemberIncarnations().contains(context.links().getIncarnation())) {
      return true;
    }
    int peerCount = 0;
    int answerCount = 0;
    for (String gateway : membership.gateways()) {
      if (!gateway.equals(members.getOwnName())) {
        boolean hasNoVote =
            isOriginal && context.links().isGroupNewerThanLink(gateway, plan.groupId());
        peerCount++;
        answerCount += hasNoVote || answersByGateway.containsKey(gateway) ? 1 : 0;
      }
    }
    return answerCount == peerCount || membership.isMajority(answerCount);
  }

  private boolean hasReportedDecisions() {
    return answersByGateway.values().stream()
        .allMatch(answer -> answer.decidedEndTick() <= decided.getEndTick());
  }

  private List<Estimate> listAnsweredEstimates(Membership membership) {
    List<Estimate> estimates = new ArrayList<>();
    for (String gateway : membership.gateways()) {
      GroupMessage.VoterState answer = answersByGateway.get(gateway);
      estimates.addAll(answer == null ? List.of() : answer.estimates());
    }
    return estimates;
  }

  private long findEndTick(List<Estimate> answers) {
    long endTick = decided.getEndTick();
    for (List<Estimate> estimates : List.of(answers, consensus.listOwnEstimates())) {
      for (Estimate estimate : estimates) {
        endTick = Math.max(endTick, estimate.sealRecord().getEndTick());
      }
    }
    return endTick;
  }

  private long getNewestVersion() {
    return decided.getConfigurations().getNewest().membership().version();
  }
}
