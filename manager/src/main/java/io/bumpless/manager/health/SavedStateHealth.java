package io.bumpless.manager.health;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.cluster.SavedStateLayout;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.WorkerReport;
import java.util.List;
import java.util.Optional;

/** The health of one import or restore point, as a function of its holders' reports. */
record SavedStateHealth(SavedStateLayout.Entry entry, Observation observation) {
  /** Returns the holders that have yet to copy the snapshot from another one. */
  List<String> listIncompleteHolders() {
    List<String> holders = entry.snapshot().holders();
    return entry.snapshot().digest() == null || holders.stream().noneMatch(this::hasCopy)
        ? List.of()
        : holders.stream()
            .filter(holder -> observation.currentNodes().contains(holder) && !hasCopy(holder))
            .toList();
  }

  Optional<String> findStopRefusal(String node) {
    DeployedComponent source = entry.source();
    if (source != null && entry.snapshot().digest() == null) {
      return Optional.of(entry.description() + " is not saved yet")
          .filter(_ -> source.hosting().getHolders().contains(node));
    }
    List<String> holders = entry.snapshot().holders();
    boolean mayHaveCopy = hasCopy(node) || (holders.contains(node) && !observation.isUp(node));
    return mayHaveCopy
            && holders.stream().noneMatch(holder -> !holder.equals(node) && hasVerifiedCopy(holder))
        ? Optional.of(entry.description() + " is on no other worker")
        : Optional.empty();
  }

  private boolean hasVerifiedCopy(String worker) {
    return hasCopy(worker)
        && requireNonNull(observation.workers().get(worker)).replicas().isDiskVerified();
  }

  private boolean hasCopy(String worker) {
    SavedStateId id = entry.snapshot().id();
    WorkerReport.Status status = observation.workers().get(worker);
    Integer digest = status == null ? null : status.findDigest(id.streamId(), id.tick());
    return digest != null && id.createSelector(entry.snapshot().digest()).acceptsDigest(digest);
  }
}
