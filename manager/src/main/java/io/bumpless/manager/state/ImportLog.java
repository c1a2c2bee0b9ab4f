package io.bumpless.manager.state;

import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.api.StateImport;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Adds imported states, and keeps a deleted one stored while an unfinished change names it. */
public final class ImportLog {
  private final AdministrationLog administration;
  private final Set<Long> deletedIds;

  ImportLog(AdministrationLog administration, List<Long> deletedIds) {
    this.administration = administration;
    this.deletedIds = new TreeSet<>(deletedIds);
  }

  List<Long> getDeletedIds() {
    return List.copyOf(deletedIds);
  }

  List<StateImport> listImports(SavedStates saved) {
    return saved.imports().stream()
        .map(SavedStates.Import::request)
        .filter(request -> !deletedIds.contains(request.id()))
        .toList();
  }

  DesiredState addImport(long index, DesiredState desired, LogEntry.AddImport entry) {
    StateImport request = entry.request();
    SavedStates saved = desired.savedStates();
    if (saved.findImport(request.id()).isPresent()
        || saved.imports().size() >= SavedStates.MAX_IMPORT_COUNT) {
      return desired;
    }
    SavedStates.Snapshot snapshot =
        new SavedStates.Snapshot(
            request.parts().isEmpty()
                ? SavedStateId.ofImport(index)
                : SavedStateId.ofFirstPart(index),
            request.sizeBytes(),
            entry.holders());
    administration.addAction(
        entry.origin(),
        "imported state %d (%d bytes, crc32c=%d)"
            .formatted(request.id(), request.sizeBytes(), request.crc32c()),
        "");
    return desired.withSavedStates(
        index, saved.withImport(new SavedStates.Import(request, snapshot)));
  }

  DesiredState deleteImport(
      long index, DesiredState desired, LogEntry.DeleteImport entry, List<Change> unfinished) {
    if (desired.savedStates().findImport(entry.id()).isEmpty() || !deletedIds.add(entry.id())) {
      return desired;
    }
    administration.addAction(entry.origin(), "deleted imported state " + entry.id(), "");
    return releaseImports(index, desired, unfinished);
  }

  /**
   * Drops each deleted import that none of {@code users} names. An overtaken change reads it again.
   */
  public DesiredState releaseImports(long index, DesiredState desired, List<Change> users) {
    DesiredState released = desired;
    for (long id : List.copyOf(deletedIds)) {
      if (users.stream()
          .flatMap(change -> Stream.ofNullable(change.request()))
          .noneMatch(request -> request.importedStates().containsValue(id))) {
        deletedIds.remove(id);
        released = released.withSavedStates(index, released.savedStates().withoutImport(id));
      }
    }
    return released;
  }
}
