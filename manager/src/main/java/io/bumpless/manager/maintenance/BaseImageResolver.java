package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Set;

/** Settles from which state a component replays, where the log and the disks do not tell. */
final class BaseImageResolver {
  private BaseImageResolver() {}

  static void resolve(Evidence evidence, DeployedComponent component, Resolution resolution) {
    TransferMessage.Selector image = evidence.layout.findBaseImage(component);
    if (image == null) {
      return;
    }
    if (image.streamId() == component.streamId()
        && image.digest() == null
        && evidence.hasBaseImage(component)) {
      recordDigest(evidence, component, resolution);
    } else if (isLost(evidence, component, image)) {
      var failure =
          new WorkerAssignment.ForcedFailure(
              component.cutTick() + 1, component.revisions().getLast().epoch());
      resolution.updateTrust(component, trust -> trust.withFailure(failure, true));
      resolution.describe(
          Resolution.Kind.STATE_LOST,
          "no worker has the state of %s; every step fails until a change replaces, resets or removes the component",
          component.spec().name());
    }
  }

  /**
   * A cut of format version 1 has no digests. Two equal copies name one, or else all the copies
   * that are left.
   */
  private static void recordDigest(
      Evidence evidence, DeployedComponent component, Resolution resolution) {
    Collection<Integer> digests =
        evidence.snapshots.getDigests(component.streamId(), component.cutTick()).values();
    int digest =
        Collections.max(
            digests, Comparator.comparingInt(each -> Collections.frequency(digests, each)));
    Observation observation = evidence.observation;
    if (Collections.frequency(digests, digest) > 1
        || component.hosting().getHolders().stream()
            .allMatch(
                holder ->
                    observation.currentNodes().contains(holder)
                        || observation.lostNodes().contains(holder))) {
      resolution.updateTrust(
          component,
          trust -> trust.withCut(digest, trust.cutStateBytes(), trust.wasPipelined(), 0));
      resolution.describe(
          Resolution.Kind.CUT_DIGEST_RECORDED,
          "recorded the digests of the snapshots of %s",
          component.spec().name());
    }
  }

  /** Only a report from every holder shows a loss. One that is down may return with the state. */
  private static boolean isLost(
      Evidence evidence, DeployedComponent component, TransferMessage.Selector image) {
    Hosting hosting = evidence.getOverlapHosting(component);
    Set<String> currentNodes = evidence.observation.currentNodes();
    return hosting.hosts().stream()
            .allMatch(host -> evidence.isStateless(host, component.streamId()))
        && currentNodes.containsAll(hosting.getHolders())
        && currentNodes.containsAll(
            evidence.layout.getSavedStates().getHolders(SavedStateId.ofSelector(image)))
        && !evidence.hasBaseImage(component);
  }
}
