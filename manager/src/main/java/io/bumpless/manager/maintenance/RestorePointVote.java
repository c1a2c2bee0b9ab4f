package io.bumpless.manager.maintenance;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Hosting;
import io.bumpless.model.plan.Replication;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Compares the restore points that the replicas of one component have computed. No worker copies
 * one before its digest is logged, so each reported digest is a replica's own vote.
 */
public final class RestorePointVote {
  private final ReportIndex reports;
  private final Deployment deployment;
  private final DeployedComponent component;
  private final long stateTick;
  private final Map<String, Integer> digestsByHost = new LinkedHashMap<>();

  RestorePointVote(ReportIndex reports, DeployedComponent component, SavedStateId id) {
    this.reports = reports;
    this.component = component;
    deployment = reports.layout.getDesired().deployment();
    stateTick = deployment.getActivationTick(id.tick()) - 1;
    Map<String, Integer> digests = reports.snapshots.getDigests(id.streamId(), id.tick());
    component.hosting().hosts().forEach(host -> digestsByHost.computeIfAbsent(host, digests::get));
  }

  /**
   * Returns the first tick up to which the region must recompute to decide a restore point of
   * {@code component}, or {@link Long#MAX_VALUE}.
   */
  public static long findDisputedTick(ReportIndex reports, DeployedComponent component) {
    return reports.layout.getSavedStates().listRestorePoints(component).stream()
        .filter(snapshot -> snapshot.digest() == null)
        .map(snapshot -> new RestorePointVote(reports, component, snapshot.id()))
        .filter(RestorePointVote::isDisputed)
        .mapToLong(vote -> vote.stateTick)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns true if the replicas had one state at the activation of {@code epoch}. */
  public static boolean isStateAgreed(
      ReportIndex reports, DeployedComponent component, long epoch) {
    SavedStateId id = SavedStateId.ofRestorePoint(component.streamId(), epoch);
    return new RestorePointVote(reports, component, id).isAgreed();
  }

  Optional<Integer> findDigest() {
    Integer cutDigest = component.trust().cutDigest();
    if (stateTick == component.cutTick()
        && cutDigest != null
        && digestsByHost.containsValue(cutDigest)) {
      return Optional.of(cutDigest);
    }
    return SnapshotVote.findQuorumValue(component.hosting(), digestsByHost).filter(_ -> isAgreed());
  }

  /**
   * Returns true if the state is lost or precedes a selected one, or if more replicas differ than
   * one fault can explain.
   */
  boolean isUndecidable() {
    Revision revision = deployment.findRevisionAt(component, stateTick);
    return component.trust().isStateLost()
        || (revision != null && component.trust().hasPlaceholderState(revision.epoch()))
        || (stateTick < component.cutTick()
            && component.hosting().hosts().stream().allMatch(reports::isCurrentOrLost)
            && findDigest().isEmpty())
        || (digestsByHost.keySet().containsAll(component.hosting().hosts())
            && (digestsByHost.size() >= Replication.MIN_VOTING_REPLICA_COUNT
                || stateTick <= component.cutTick())
            && findDigest().isEmpty());
  }

  /** Two replicas cannot outvote each other, so each that runs must have voted for one digest. */
  private boolean isAgreed() {
    Hosting hosting = component.hosting();
    return SnapshotVote.isAgreed(hosting, digestsByHost)
        && (!hosting.createRoute(false, 0).hasUnvotedReplicas()
            || hosting.hosts().stream()
                .allMatch(
                    host ->
                        digestsByHost.containsKey(host)
                            || !reports.observation.isCaughtUp(host, component.streamId())));
  }

  private boolean isDisputed() {
    return stateTick > component.cutTick()
        && isComplete()
        && findDigest().isEmpty()
        && !isUndecidable();
  }

  /** Returns true if a quorum has voted, and no other host is up. */
  private boolean isComplete() {
    return component.hosting().hasQuorum(digestsByHost::containsKey)
        && component.hosting().hosts().stream()
            .allMatch(host -> digestsByHost.containsKey(host) || !reports.observation.isUp(host));
  }
}
