package io.bumpless.manager.maintenance;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Settles from which state a component replays, where the log and the disks do not tell. */
final class BaseImageResolver {
  private BaseImageResolver() {}

  static void resolve(Evidence evidence, DeployedComponent component, Resolution resolution) {
    TransferMessage.Selector image = evidence.layout.findBaseImage(component);
    UnloadableRevision unloadable = UnloadableRevision.findReplaced(evidence, component);
    if (image != null
        && image.streamId() == component.streamId()
        && image.digest() == null
        && evidence.hasBaseImage(component)) {
      recordDigest(evidence, component, resolution);
    } else if (image != null && isLost(evidence, component, image)) {
      if (resolution.requestOutputs(component) || !areOutputsPreserved(evidence, component)) {
        return;
      }
      RecordedOutputs outputs =
          OutputVote.mergeRecordings(evidence, component, Long.MAX_VALUE, Long.MAX_VALUE);
      if (nameOtherSnapshot(evidence, component, outputs, resolution)) {
        return;
      }
      var failure =
          new WorkerAssignment.ForcedFailure(
              component.cutTick() + 1,
              component.revisions().getLast().epoch(),
              resolution.reserveOutputs(outputs),
              /* hasPlaceholderState= */ true);
      resolution.updateTrust(component, trust -> trust.withFailure(failure, true));
      resolution.describe(
          Resolution.Kind.STATE_LOST,
          "no worker has the state of %s; every step fails until a change replaces, resets or removes the component",
          component.spec().name());
    } else if (unloadable != null) {
      failRevision(evidence, component, unloadable, resolution);
    } else if (component.trust().isCollectingOutputs() && component.trust().dispute() == null) {
      resolution.updateTrust(component, trust -> trust.withOutputCollection(false));
    }
  }

  /**
   * An unvoted cut names one of several snapshots, which is on one disk until a peer has copied it.
   * Each of the others is as valid. Returns false if there is none.
   */
  private static boolean nameOtherSnapshot(
      Evidence evidence,
      DeployedComponent component,
      @Nullable RecordedOutputs outputs,
      Resolution resolution) {
    Collection<Integer> digests =
        evidence.snapshots.getDigests(component.streamId(), component.cutTick()).values();
    if (!component.trust().isCutUnvoted() || digests.isEmpty()) {
      return false;
    }
    resolution.updateTrust(
        component,
        trust -> {
          ComponentTrust named =
              trust.withCut(
                  digests.iterator().next(), trust.cutStateBytes(), trust.wasPipelined(), 0, true);
          return outputs == null
              ? named.withOutputCollection(false)
              : named.withFailure(
                  WorkerAssignment.ForcedFailure.ofOutputs(
                      requireNonNull(resolution.reserveOutputs(outputs))),
                  false);
        });
    resolution.describe(
        Resolution.Kind.CUT_DIGEST_RECORDED,
        "the snapshot that the last cut named is lost; %s continues from another replica's",
        component.spec().name());
    return true;
  }

  /**
   * No host can compute the remaining ticks of {@code revision}, and its successor waits for them.
   */
  private static void failRevision(
      Evidence evidence,
      DeployedComponent component,
      UnloadableRevision revision,
      Resolution resolution) {
    if (resolution.requestOutputs(component) || !areOutputsPreserved(evidence, component)) {
      return;
    }
    RecordedOutputs outputs =
        OutputVote.mergeRecordings(evidence, component, Long.MAX_VALUE, Long.MAX_VALUE);
    var failure =
        new WorkerAssignment.ForcedFailure(
            revision.firstTick(), revision.epoch(), resolution.reserveOutputs(outputs));
    resolution.updateTrust(component, trust -> trust.withFailure(failure, false));
    resolution.describe(
        Resolution.Kind.COMPONENT_FAILED,
        "no host can load the replaced version of %s; its steps from tick "
            + revision.firstTick()
            + " fail and leave its state unchanged",
        component.spec().name());
  }

  /**
   * Returns true once the workers that read {@code lost} have reported its outputs, and the
   * gateways that deliver them have all fsynced the same results. It has no replica, so neither
   * gains a tick meanwhile.
   */
  private static boolean areOutputsPreserved(Evidence evidence, DeployedComponent lost) {
    Observation observation = evidence.observation;
    Region region = requireNonNull(evidence.layout.findRegion(lost.streamId()));
    Predicate<String> hasReported =
        node -> observation.currentNodes().contains(node) || observation.lostNodes().contains(node);
    return region.components().stream()
            .filter(component -> DisputeResolver.readsAny(component, Set.of(lost.streamId())))
            .allMatch(component -> component.hosting().hosts().stream().allMatch(hasReported))
        && region.groups().stream()
            .filter(
                group ->
                    group.revisions().getLast().substations().stream()
                        .anyMatch(substation -> substation.commandStreamId() == lost.streamId()))
            .allMatch(
                group ->
                    group.gateways().stream().allMatch(hasReported)
                        && observation.getMembers(group).values().stream()
                                .map(GatewayReport.GroupStatus::resultTick)
                                .distinct()
                                .count()
                            <= 1);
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
          trust -> trust.withCut(digest, trust.cutStateBytes(), trust.wasPipelined(), 0, false));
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
