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
 * The catalog of the state images that workers keep apart from cuts. Managers hold no image.
 *
 * @param restorePoints those of the latest applied changes that have one, oldest first
 * @param pendingRestorePoints those of transitions; each is valid while its transition runs
 * @param originsByStream the image that replaces the initial state of a component
 * @param restore the last announced restore of a backup
 */
public record SavedStates(
    List<Import> imports,
    List<RestorePoint> restorePoints,
    List<RestorePoint> pendingRestorePoints,
    SortedMap<Integer, Image> originsByStream,
    @Since(3) @Nullable RestoreRequest restore) {
  public static final int MAX_IMPORT_COUNT = 16;
  public static final int MAX_RESTORE_POINT_COUNT = 4;

  static final SavedStates EMPTY =
      new SavedStates(List.of(), List.of(), List.of(), Collections.emptySortedMap(), null);

  /**
   * One image, and the workers that store it.
   *
   * @param digest null until the managers have confirmed one; no worker copies or loads it before
   */
  public record Image(
      SavedStateId id, long sizeBytes, List<String> holders, @Since(2) @Nullable Integer digest) {
    public Image(SavedStateId id, long sizeBytes, List<String> holders) {
      this(id, sizeBytes, holders, null);
    }

    /** Returns true for a restore point whose replicas had no common state. */
    public boolean isDiscarded() {
      return holders.isEmpty();
    }

    public Image withHolders(List<String> newHolders) {
      return new Image(id, sizeBytes, newHolders, digest);
    }

    public Image withDigest(@Nullable Integer newDigest) {
      return new Image(id, sizeBytes, holders, newDigest);
    }
  }

  /** An uploaded image. Its first holder receives the upload. All parts have the same holders. */
  public record Import(
      StateImport request, Image image, @Since(3) Map<String, Integer> digestsByPart) {
    public Import(StateImport request, Image image) {
      this(request, image, Map.of());
    }

    private Import withImages(UnaryOperator<Image> update) {
      Map<String, Integer> digests = new TreeMap<>();
      splitParts()
          .forEach((name, part) -> digests.compute(name, (_, _) -> update.apply(part).digest()));
      Image first = update.apply(listImages().iterator().next());
      return new Import(
          request, image.withHolders(first.holders()).withDigest(first.digest()), digests);
    }

    /** Returns the image of each part by component, or no entry if there are no parts. */
    public SortedMap<String, Image> splitParts() {
      SortedMap<String, Image> images = new TreeMap<>();
      for (StateImport.Part part : request.parts()) {
        images.put(
            part.component(),
            new Image(
                image.id().selectPart(images.size()),
                part.sizeBytes(),
                image.holders(),
                digestsByPart.get(part.component())));
      }
      return images;
    }

    public Collection<Image> listImages() {
      return request.parts().isEmpty() ? List.of(image) : splitParts().values();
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
      SortedMap<String, Image> imagesByComponent,
      @Since(2) boolean isRequired,
      @Since(3) String rolloutId) {
    private RestorePoint withEpoch(long epoch) {
      UnaryOperator<Image> rename =
          image ->
              new Image(
                  SavedStateId.ofRestorePoint(image.id().getComponentStreamId(), epoch),
                  image.sizeBytes(),
                  image.holders(),
                  image.digest());
      return new RestorePoint(
          changeId, mapImages(imagesByComponent, rename), isRequired, rolloutId);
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

  /** Replaces each image that has the id of one of {@code updates}. */
  SavedStates withImages(List<Image> updates) {
    if (updates.isEmpty()) {
      return this;
    }
    Map<SavedStateId, Image> updatesById =
        updates.stream().collect(Collectors.toMap(Image::id, image -> image));
    UnaryOperator<Image> update = image -> updatesById.getOrDefault(image.id(), image);
    return new SavedStates(
        imports.stream().map(stored -> stored.withImages(update)).toList(),
        mapRestorePoints(update),
        pendingRestorePoints,
        mapImages(originsByStream, update),
        restore);
  }

  /** Discards the matching restore point images. A component that starts from one keeps it. */
  public SavedStates discardRestorePoints(Predicate<Image> isLost) {
    return new SavedStates(
        imports,
        mapRestorePoints(image -> isLost.test(image) ? image.withHolders(List.of()) : image),
        pendingRestorePoints,
        originsByStream,
        restore);
  }

  /** A discarded image is never updated. */
  private List<RestorePoint> mapRestorePoints(UnaryOperator<Image> update) {
    return restorePoints.stream()
        .map(
            point ->
                new RestorePoint(
                    point.changeId(),
                    mapImages(
                        point.imagesByComponent(),
                        image -> image.isDiscarded() ? image : update.apply(image)),
                    point.isRequired(),
                    point.rolloutId()))
        .toList();
  }

  private static <K> SortedMap<K, Image> mapImages(
      SortedMap<K, Image> images, UnaryOperator<Image> update) {
    SortedMap<K, Image> updated = new TreeMap<>(images);
    updated.replaceAll((_, image) -> update.apply(image));
    return updated;
  }

  /** Adds what a transition saves and loads, and drops the origins of components that are gone. */
  SavedStates withPreparation(LogEntry.Prepare prepare, DesiredState before) {
    SortedMap<Integer, Image> origins = new TreeMap<>(originsByStream);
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

  /** Names the images of each pending restore point after the present epoch of its transition. */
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
            point -> List.of(point.isRequired(), point.imagesByComponent().isEmpty()));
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
