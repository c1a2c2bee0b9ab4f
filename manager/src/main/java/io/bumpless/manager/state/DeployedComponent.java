package io.bumpless.manager.state;

import io.bumpless.model.ComponentProfile;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Since;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.List;

/**
 * One lifetime of a component name. It outlives its removal until no replay can need it.
 *
 * @param spec the newest specification, whose code declared {@code profile}
 * @param cutTick the last complete cut of its region, or a later tick at which a resolution has
 *     selected its state, or 0
 */
public record DeployedComponent(
    int streamId,
    ComponentSpec spec,
    ComponentProfile profile,
    Hosting hosting,
    long creationEpoch,
    List<Revision> revisions,
    long cutTick,
    @Since(2) ComponentTrust trust) {

  public boolean isRemoved() {
    return revisions.getLast().definition() == null;
  }

  /** Returns true if its state at the cut is one that a resolution has selected. */
  public boolean hasSelectedCut() {
    return cutTick != 0 && cutTick == trust.disputes().firstCutTick();
  }

  public DeployedComponent withHosting(Hosting newHosting) {
    return new DeployedComponent(
        streamId, spec, profile, newHosting, creationEpoch, revisions, cutTick, trust);
  }

  DeployedComponent withTrust(ComponentTrust newTrust) {
    return new DeployedComponent(
        streamId, spec, profile, hosting, creationEpoch, revisions, cutTick, newTrust);
  }

  DeployedComponent withCut(LogEntry.Cut cut, List<Revision> retainedRevisions) {
    ComponentTrust newTrust = trust.withCut(cut, streamId, retainedRevisions.getFirst().epoch());
    return new DeployedComponent(
        streamId, spec, profile, hosting, creationEpoch, retainedRevisions, cut.tick(), newTrust);
  }

  DeployedComponent withCutTick(long newCutTick) {
    return new DeployedComponent(
        streamId, spec, profile, hosting, creationEpoch, revisions, newCutTick, trust);
  }
}
