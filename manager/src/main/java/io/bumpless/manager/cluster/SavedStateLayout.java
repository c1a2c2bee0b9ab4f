package io.bumpless.manager.cluster;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which workers store each saved state, and which components start from one. */
public final class SavedStateLayout {
  /**
   * One saved state.
   *
   * @param description names it to an operator
   * @param source the applied component from whose cut this restore point can still be computed, or
   *     null
   */
  public record Entry(
      String description, SavedStates.Snapshot snapshot, @Nullable DeployedComponent source) {}

  private final Deployment deployment;
  private final Deployment overlap;
  private final Map<SavedStateId, Entry> entriesById = new LinkedHashMap<>();
  private final Map<SavedStateId, Set<String>> holdersById = new LinkedHashMap<>();
  private final Map<Integer, TransferMessage.Selector> originsByStream = new HashMap<>();

  SavedStateLayout(DesiredState desired, Deployment overlap) {
    this.overlap = overlap;
    deployment = desired.deployment();
    SavedStates saved = desired.savedStates();
    for (SavedStates.Import stored : saved.imports()) {
      stored
          .listSnapshots()
          .forEach(snapshot -> addEntry("imported state " + stored.request().id(), snapshot));
    }
    for (SavedStates.RestorePoint point : saved.restorePoints()) {
      point
          .snapshotsByComponent()
          .forEach(
              (name, snapshot) ->
                  addEntry(
                      "the state of " + name + " before change " + point.changeId(), snapshot));
    }
    saved.pendingRestorePoints().stream()
        .filter(point -> desired.findTransition(point.changeId()) != null)
        .forEach(point -> point.snapshotsByComponent().values().forEach(this::addSnapshot));
    saved.originsByStream().forEach(this::addOrigin);
  }

  /** Returns every saved state but the restore points of changes that are not applied yet. */
  public Collection<Entry> getEntries() {
    return entriesById.values();
  }

  /** Returns the restore points whose source is {@code component}, oldest first. */
  public List<SavedStates.Snapshot> listRestorePoints(DeployedComponent component) {
    return component.revisions().size() == 1
        ? List.of()
        : component.revisions().stream()
            .skip(1)
            .map(revision -> SavedStateId.ofRestorePoint(component.streamId(), revision.epoch()))
            .flatMap(id -> Stream.ofNullable(entriesById.get(id)))
            .map(Entry::snapshot)
            .filter(snapshot -> !snapshot.isDiscarded())
            .toList();
  }

  /** Returns the saved state from which a component starts, or null for its initial state. */
  public TransferMessage.@Nullable Selector findOrigin(int streamId) {
    return originsByStream.get(streamId);
  }

  /** Returns the logged holders, and the workers that compute that state or start from it. */
  public Set<String> getHolders(SavedStateId id) {
    return holdersById.getOrDefault(id, Set.of());
  }

  /**
   * Returns true if a once complete snapshot cannot be computed again, and all holders report no
   * copy.
   */
  public boolean isLost(SavedStateId id, Observation observation) {
    Entry entry = entriesById.get(id);
    return entry != null
        && entry.source() == null
        && entry.snapshot().digest() != null
        && hasNoCopy(id, observation);
  }

  /** Returns true if no holder has ever reported the import {@code id}, and all report no copy. */
  public boolean isIncompleteImport(SavedStateId id, Observation observation) {
    return !id.isRestorePoint() && findDigest(id) == null && hasNoCopy(id, observation);
  }

  private boolean hasNoCopy(SavedStateId id, Observation observation) {
    return observation.currentNodes().containsAll(getHolders(id))
        && observation.listDigests(getHolders(id), id.createSelector(null)).isEmpty();
  }

  /** Returns each saved state with its holders. */
  public List<WorkerAssignment.SavedStatePlan> listStoredSnapshots() {
    List<WorkerAssignment.SavedStatePlan> snapshots = new ArrayList<>();
    holdersById.forEach(
        (id, holders) ->
            snapshots.add(
                new WorkerAssignment.SavedStatePlan(
                    id.createSelector(findDigest(id)), List.copyOf(holders))));
    return snapshots;
  }

  /** Returns the components whose origin differs from that in {@code other}. */
  public List<Integer> findChangedOrigins(SavedStateLayout other) {
    return Stream.concat(originsByStream.keySet().stream(), other.originsByStream.keySet().stream())
        .filter(streamId -> !Objects.equals(findOrigin(streamId), other.findOrigin(streamId)))
        .toList();
  }

  private @Nullable Integer findDigest(SavedStateId id) {
    Entry entry = entriesById.get(id);
    return entry == null ? null : entry.snapshot().digest();
  }

  /**
   * Until its first cut a component recovers from its origin, so its own workers store that too.
   */
  private void addOrigin(int streamId, SavedStates.Snapshot snapshot) {
    DeployedComponent component = overlap.components().get(streamId);
    if (component == null || !overlap.hasNoCheckpoint(component)) {
      return;
    }
    SavedStateId id = snapshot.id();
    // An earlier release may have restored a snapshot that its migration has discarded since.
    entriesById.computeIfPresent(id, (_, entry) -> entry.snapshot().isDiscarded() ? null : entry);
    addEntry("the saved state of " + component.spec().name(), snapshot);
    addHolders(id, component.hosting().getHolders());
    // Until the digest is logged, the selector's range is empty, so that no worker loads the
    // snapshot.
    Integer digest = findDigest(id);
    originsByStream.put(
        streamId,
        new TransferMessage.Selector(
            id.streamId(), id.tick(), id.tick() - (digest == null ? 1 : 0), digest));
  }

  private void addEntry(String description, SavedStates.Snapshot snapshot) {
    entriesById.putIfAbsent(
        snapshot.id(), new Entry(description, snapshot, findSource(deployment, snapshot)));
    addSnapshot(snapshot);
  }

  /** The replicas that compute a restore point may have moved since its change was planned. */
  private void addSnapshot(SavedStates.Snapshot snapshot) {
    addHolders(snapshot.id(), snapshot.holders());
    DeployedComponent source = findSource(overlap, snapshot);
    if (source != null && snapshot.digest() == null) {
      addHolders(snapshot.id(), source.hosting().getHolders());
    }
  }

  private void addHolders(SavedStateId id, List<String> workers) {
    holdersById.computeIfAbsent(id, _ -> new LinkedHashSet<>()).addAll(workers);
  }

  private static @Nullable DeployedComponent findSource(
      Deployment candidates, SavedStates.Snapshot snapshot) {
    SavedStateId id = snapshot.id();
    DeployedComponent component =
        id.isRestorePoint() && !snapshot.isDiscarded()
            ? candidates.components().get(id.getComponentStreamId())
            : null;
    return component != null && component.revisions().getFirst().epoch() < id.tick()
        ? component
        : null;
  }
}
