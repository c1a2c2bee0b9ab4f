package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a version from being failed for a difference in the state that it has taken over. The
 * region recomputes up to the last tick of the replaced version. If only that version's states
 * differ there, the gateways log the results up to that tick, a cut names one of the states, and
 * the dispute continues from that cut.
 */
final class HandoverCheck {
  private final Evidence evidence;
  private final Observation observation;
  private final Region region;
  private final List<DeployedComponent> components;
  private final long stateTick;
  private final ComponentTrust.Dispute stateDispute;
  private final List<RecomputationVote> votes;

  /** {@code stateTick} is the halt tick of the current recomputation. */
  HandoverCheck(
      Evidence evidence, Region region, List<DeployedComponent> components, long stateTick) {
    this.evidence = evidence;
    this.region = region;
    this.components = components;
    this.stateTick = stateTick;
    observation = evidence.observation;
    stateDispute = new ComponentTrust.Dispute(stateTick, true, 0);
    votes =
        components.stream()
            .map(component -> new RecomputationVote(evidence, component, stateDispute))
            .toList();
  }

  /**
   * Returns the last tick after which a JAR passed on a state that can have caused {@code dispute},
   * and that neither a cut nor a restore point has confirmed, or 0.
   */
  static long findUnconfirmedTick(
      Evidence evidence, DeployedComponent component, ComponentTrust.Dispute dispute) {
    long endTick = dispute.tick() + (dispute.isOverSnapshots() ? 1 : 0);
    Deployment deployment = evidence.layout.getDesired().deployment();
    List<Revision> revisions = component.revisions();
    for (int index = revisions.size() - 1; index > 0; index--) {
      Revision successor = revisions.get(index);
      var replaced = revisions.get(index - 1).definition();
      long tick = deployment.getActivationTick(successor.epoch()) - 1;
      if (tick > component.cutTick()
          && tick < endTick
          && replaced != null
          && replaced.artifactSha256() != null
          && successor.definition() != null
          && !replaced.equals(successor.definition())
          && !RestorePointVote.isStateAgreed(evidence, component, successor.epoch())) {
        return tick;
      }
    }
    return 0;
  }

  /** Returns false if the states agree, or if no cut at the halt tick can end their difference. */
  boolean isCutNeeded() {
    return !votes.stream().allMatch(RecomputationVote::isConfirmed)
        && votes.stream().allMatch(vote -> vote.isConfirmed() || mayDifferOnlyInState(vote))
        && votes.stream().noneMatch(RecomputationVote::contradictsRecordings)
        && new CutPlanner(evidence).isCutPossible(region, components, stateTick);
  }

  /** Returns true once no missing vote can alter the result of {@link #isCutNeeded}. */
  boolean isDecided() {
    return votes.stream().allMatch(vote -> vote.isConfirmed() || vote.isRefuted());
  }

  /** Returns true if a majority of each group has synced the results up to the halt tick. */
  boolean areResultsLogged() {
    CutPlanner planner = new CutPlanner(evidence);
    Deployment deployment = evidence.layout.getDesired().deployment();
    // A group that an uncommitted change adds has no results.
    return region.groups().stream()
        .filter(group -> deployment.groups().containsKey(group.groupId()))
        .allMatch(group -> planner.getMajorityResultTick(group) >= stateTick);
  }

  /** Returns the cut once its snapshots are written. It requires the three conditions above. */
  Optional<LogEntry.Cut> findCut() {
    return new CutPlanner(evidence).createCut(region, components, stateTick);
  }

  private boolean mayDifferOnlyInState(RecomputationVote vote) {
    DeployedComponent component = vote.component;
    if (vote.hasCrashed()) {
      return false;
    }
    // One faulty worker explains a difference as long as the missing votes can make a quorum.
    if (!vote.isRefuted()) {
      return !vote.isComplete(vote::isLost)
          && component.hosting().hasQuorum(observation::isUp)
          && component.hosting().hosts().stream()
              .allMatch(host -> observation.listLoadFailures(host, component.streamId()).isEmpty());
    }
    var outputDispute = new ComponentTrust.Dispute(stateTick, false, 0);
    return findUnconfirmedTick(evidence, component, stateDispute) != 0
        && new RecomputationVote(evidence, component, outputDispute).isConfirmed();
  }
}
