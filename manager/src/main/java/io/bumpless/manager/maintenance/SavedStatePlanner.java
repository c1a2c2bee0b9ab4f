package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.HolderSelector;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.cluster.SavedStateLayout;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.model.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Confirms the digest of each saved state, and replaces its lost and drained holders. */
final class SavedStatePlanner {
  private final Evidence evidence;
  private final Observation observation;
  private final HolderSelector holders;

  SavedStatePlanner(Topology topology, Evidence evidence) {
    this.evidence = evidence;
    observation = evidence.observation;
    holders =
        new HolderSelector(topology, observation, evidence.layout.getDesired().drainedNodes());
  }

  /** Returns the images that should change. */
  List<SavedStates.Image> planImages() {
    List<SavedStates.Image> updates = new ArrayList<>();
    for (SavedStateLayout.Entry entry : evidence.layout.getSavedStates().getEntries()) {
      SavedStates.Image image = entry.image();
      DeployedComponent source = entry.source();
      SavedStates.Image planned =
          repairHolders(source == null ? compareCopies(image) : countVotes(image, source));
      if (!planned.equals(image)) {
        updates.add(planned);
      }
    }
    return updates;
  }

  private SavedStates.Image countVotes(SavedStates.Image image, DeployedComponent source) {
    if (image.digest() != null) {
      // Without a digest, the replicas compute the image again from the cut.
      return hasAllReports(image) && !listCopyDigests(image).contains(image.digest())
          ? image.withDigest(null)
          : image;
    }
    RestorePointVote vote = new RestorePointVote(evidence, source, image.id());
    if (source.trust().dispute() != null) {
      return image;
    }
    if (vote.isUndecidable()) {
      return image.withHolders(List.of());
    }
    return vote.findDigest()
        .map(digest -> image.withDigest(digest).withHolders(source.hosting().getHolders()))
        .orElse(image);
  }

  /**
   * Takes the digest of most copies. An import has one copy at first, which its worker has checked
   * against the uploader's checksum. A restore point of format version 2 has no other evidence.
   */
  private SavedStates.Image compareCopies(SavedStates.Image image) {
    if (image.digest() != null || image.isDiscarded()) {
      return image;
    }
    List<Integer> digests = listCopyDigests(image);
    if (image.id().isRestorePoint() && digests.size() < 2 && !hasAllReports(image)) {
      return image;
    }
    return digests.stream()
        .filter(digest -> 2 * Collections.frequency(digests, digest) > digests.size())
        .findFirst()
        .map(image::withDigest)
        .orElse(image);
  }

  /** A replaced holder keeps its copy, which may be the only one. */
  private SavedStates.Image repairHolders(SavedStates.Image image) {
    long remainingCount =
        image.holders().stream()
            .filter(
                holder ->
                    !observation.lostNodes().contains(holder)
                        && !holders.drainedNodes().contains(holder))
            .count();
    return image.isDiscarded() || remainingCount >= evidence.layout.getRequiredCopyCount()
        ? image
        : holders.addHolders(image);
  }

  private List<Integer> listCopyDigests(SavedStates.Image image) {
    return observation.listDigests(getHolders(image), image.id().createSelector(null));
  }

  private boolean hasAllReports(SavedStates.Image image) {
    return getHolders(image).stream()
        .allMatch(
            holder ->
                observation.currentNodes().contains(holder)
                    || observation.lostNodes().contains(holder));
  }

  private Set<String> getHolders(SavedStates.Image image) {
    return evidence.layout.getSavedStates().getHolders(image.id());
  }
}
