package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Since;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.StateImport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog of the snapshots that workers keep apart from cuts. Managers hold no content.
 *
 * @param restorePoints those of the latest applied changes that have one, oldest first
 * @param pendingRestorePoints those of transitions; each is valid while its transition runs
 * @param originsByStream the snapshot that replaces the initial state of a component
 * @param restore the last announced restore of a backup
 */
public record SavedStates(
    List<Import> imports,
    List<RestorePoint> restorePoints,
    List<RestorePoint> pendingRestorePoints,
    SortedMap<Integer, Snapshot> originsByStream,
    @Since(3) @Nullable RestoreRequest restore) {
  public static final int MAX_IMPORT_COUNT = 16;
  public static final int MAX_RESTORE_POINT_COUNT = 4;

  static final SavedStates EMPTY =
      new SavedStates(List.of(), List.of(), List.of(), Collections.emptySortedMap(), null);

  /**
   * One snapshot, and the workers that store it.
   *
   * @param digest null until the managers have confirmed one; no worker copies or loads it before
   */
  public record Snapshot(
      SavedStateId id, long sizeBytes, List<String> holders, @Since(2) @Nullable Integer digest) {
    public Snapshot(SavedStateId id, long sizeBytes, List<String> holders) {
      this(id, sizeBytes, holders, null);
    }

    /** Returns true for a restore point whose replicas had no common state. */
    public boolean isDiscarded() {
      return holders.isEmpty();
    }

    public Snapshot withHolders(List<String> newHolders) {
      return new Snapshot(id, sizeBytes, newHolders, digest);
    }

    public Snapshot withDigest(@Nullable Integer newDigest) {
      return new Snapshot(id, sizeBytes, holders, newDigest);
    }
  }

  /**
   * An uploaded snapshot. Its first holder receives the upload. All parts have the same holders.
   */
  public record Import(
      StateImport request, Snapshot snapshot, @Since(3) Map<String, Integer> digestsByPart) {
    public Import(StateImport request, Snapshot snapshot) {
      this(request, snapshot, Map.of());
    }

    private Import withSnapshots(UnaryOperator<Snapshot> update) {
      Map<String, Integer> digests = new TreeMap<>();
      splitParts()
          .forEach((name, part) -> digests.compute(name, (_, _) -> update.apply(part).digest()));
      Snapshot first = update.apply(listSnapshots().iterator().next());
      return new Import(
          request, snapshot.withHolders(first.holders()).withDigest(first.digest()), digests);
    }

    /** Returns the snapshot of each part by component, or no entry if there are no parts. */
    public SortedMap<String, Snapshot> splitParts() {
      SortedMap<String, Snapshot> snapshots = new TreeMap<>();
      for (StateImport.Part part : request.parts()) {
        snapshots.put(
            part.component(),
            new Snapshot(
                snapshot.id().selectPart(snapshots.size()),
                part.sizeBytes(),
                snapshot.holders(),
                digestsByPart.get(part.component())));
      }
      return snapshots;
    }

    public Collection<Snapshot> listSnapshots() {
      return request.parts().isEmpty() ? List.of(snapshot) : splitParts().values();
    }
  }

  /**
   * The state, just before a change, of each component that it redefines, resets or removes.
   *
   * @param isRequired whether an operator asked for it, or it has state that a revert deleted
   * @param rolloutId the rollout that asked for it, or empty
   */
  public record RestorePoint(
      String changeId,
      SortedMap<String, Snapshot> snapshotsByComponent,
      @Since(2) boolean isRequired,
      @Since(3) String rolloutId) {
    private RestorePoint withEpoch(long epoch) {
      UnaryOperator<Snapshot> rename =
          snapshot ->
              new Snapshot(
                  SavedStateId.ofRestorePoint(snapshot.id().getComponentStreamId(), epoch),
                  snapshot.sizeBytes(),
                  snapshot.holders(),
                  snapshot.digest());
      return new RestorePoint(
          changeId, mapSnapshots(snapshotsByComponent, rename), isRequired, rolloutId);
    }

    /** Restore points with one key count as one towards the limit. */
    private List<String> getRetentionKey() {
      return List.of(rolloutId, rolloutId.isEmpty() ? changeId : "");
    }
  }

  public Optional<Import> findImport(long id) {
    return imports.stream().filter(stored -> stored.request().id() == id).findFirst();
  }

  public Optional<RestorePoint> findRestorePoint(String changeId) {
    return restorePoints.stream().filter(point -> point.changeId().equals(changeId)).findFirst();
  }

  SavedStates withImport(Import added) {
    List<Import> newImports = Stream.concat(imports.stream(), Stream.of(added)).toList();
    return new SavedStates(
        newImports, restorePoints, pendingRestorePoints, originsByStream, restore);
  }

  SavedStates withRestore(RestoreRequest request) {
    return new SavedStates(imports, restorePoints, pendingRestorePoints, originsByStream, request);
  }

  SavedStates withoutImport(long id) {
    List<Import> newImports =
        imports.stream().filter(stored -> stored.request().id() != id).toList();
    return new SavedStates(
        newImports, restorePoints, pendingRestorePoints, originsByStream, restore);
  }

  /** Replaces each snapshot that has the id of one of {@code updates}. */
  SavedStates withSnapshots(List<Snapshot> updates) {
    if (updates.isEmpty()) {
      return this;
    }
    Map<SavedStateId, Snapshot> updatesById =
        updates.stream().collect(Collectors.toMap(Snapshot::id, snapshot -> snapshot));
    UnaryOperator<Snapshot> update = snapshot -> updatesById.getOrDefault(snapshot.id(), snapshot);
    return new SavedStates(
        imports.stream().map(stored -> stored.withSnapshots(update)).toList(),
        mapRestorePoints(update),
        pendingRestorePoints,
        mapSnapshots(originsByStream, update),
        restore);
  }

  /** Discards the matching restore point snapshots. A component that starts from one keeps it. */
  public SavedStates discardRestorePoints(Predicate<Snapshot> isLost) {
    return new SavedStates(
        imports,
        mapRestorePoints(
            snapshot -> isLost.test(snapshot) ? snapshot.withHolders(List.of()) : snapshot),
        pendingRestorePoints,
        originsByStream,
        restore);
  }

  /** A discarded snapshot is never updated. */
  private List<RestorePoint> mapRestorePoints(UnaryOperator<Snapshot> update) {
    return restorePoints.stream()
        .map(
            point ->
                new RestorePoint(
                    point.changeId(),
                    mapSnapshots(
                        point.snapshotsByComponent(),
                        snapshot -> snapshot.isDiscarded() ? snapshot : update.apply(snapshot)),
                    point.isRequired(),
                    point.rolloutId()))
        .toList();
  }

  private static <K> SortedMap<K, Snapshot> mapSnapshots(
      SortedMap<K, Snapshot> snapshots, UnaryOperator<Snapshot> update) {
    SortedMap<K, Snapshot> updated = new TreeMap<>(snapshots);
    updated.replaceAll((_, snapshot) -> update.apply(snapshot));
    return updated;
  }

  /** Adds what a transition saves and loads, and drops the origins of components that are gone. */
  SavedStates withPreparation(LogEntry.Prepare prepare, DesiredState before) {
    SortedMap<Integer, Snapshot> origins = new TreeMap<>(originsByStream);
    if (!origins.isEmpty()) {
      origins.keySet().retainAll(before.createOverlap().components().keySet());
    }
    origins.putAll(prepare.originsByStream());
    Stream<RestorePoint> pending =
        pendingRestorePoints.stream()
            .filter(point -> before.findTransition(point.changeId()) != null);
    return new SavedStates(
        imports,
        restorePoints,
        Stream.concat(pending, Stream.ofNullable(prepare.restorePoint())).toList(),
        origins,
        restore);
  }

  /**
   * Names the snapshots of each pending restore point after the present epoch of its transition.
   */
  SavedStates withPendingEpochs(List<Transition> transitions) {
    Map<String, Long> epochsByChange =
        transitions.stream().collect(Collectors.toMap(Transition::changeId, Transition::epoch));
    List<RestorePoint> pending =
        pendingRestorePoints.stream()
            .filter(point -> epochsByChange.containsKey(point.changeId()))
            .map(point -> point.withEpoch(requireNonNull(epochsByChange.get(point.changeId()))))
            .toList();
    return new SavedStates(imports, restorePoints, pending, originsByStream, restore);
  }

  /**
   * Makes the restore point of {@code changeId} available, and drops the oldest beyond the limit.
   */
  SavedStates withActivation(String changeId) {
    List<RestorePoint> points = new ArrayList<>(restorePoints);
    List<RestorePoint> pending = new ArrayList<>();
    pendingRestorePoints.forEach(
        point -> (point.changeId().equals(changeId) ? points : pending).add(point));
    // Neither routine changes nor those that save nothing may displace the only copy of a state.
    return new SavedStates(imports, points, List.copyOf(pending), originsByStream, restore)
        .limitRestorePoints(
            point -> List.of(point.isRequired(), point.snapshotsByComponent().isEmpty()));
  }

  /** Drops the oldest restore point of each kind that exceeds the limit. */
  public SavedStates limitRestorePoints(Function<RestorePoint, Object> getKind) {
    List<RestorePoint> points = new ArrayList<>(restorePoints);
    for (List<RestorePoint> sameKind :
        restorePoints.stream().collect(Collectors.groupingBy(getKind)).values()) {
      List<List<String>> keys =
          sameKind.reversed().stream().map(RestorePoint::getRetentionKey).distinct().toList();
      if (keys.size() > MAX_RESTORE_POINT_COUNT) {
        sameKind.stream()
            .filter(point -> point.getRetentionKey().equals(keys.getLast()))
            .forEach(points::remove);
      }
    }
    return new SavedStates(
        imports, List.copyOf(points), pendingRestorePoints, originsByStream, restore);
  }
}
