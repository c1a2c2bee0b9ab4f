package io.bumpless.runtime.storage;

import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.AssignmentMessage.Update;
import io.bumpless.protocol.assignment.Assembler;
import io.bumpless.protocol.assignment.AssignmentEdits;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.trace.EventKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Takes the updates that managers send to a node. They are decoded, joined to an assignment {@code
 * A}, fsynced and converted to {@code T} off the event loop, and an older version never replaces a
 * newer one. The updates that arrive meanwhile are taken together.
 */
public final class AssignmentStore<A, T> {
  /** Turns an assignment into what the role applies. It gets the assignments in their order. */
  @FunctionalInterface
  public interface Converter<A, T> {
    T convertAssignment(A assignment) throws IOException;
  }

  private final Environment environment;
  private final AssignmentFiles files;
  private final Assembler<A> assembler;
  private final Converter<A, T> converter;
  private final Consumer<T> onAssignment;
  private final List<Update> pendingUpdates = new ArrayList<>();
  private boolean isStoring;
  private long receivedVersion;
  private long receivedDigest = Update.EMPTY_DIGEST;
  private long appliedVersion;

  public AssignmentStore(
      Environment environment,
      Assembler<A> assembler,
      Converter<A, T> converter,
      Consumer<T> onAssignment) {
    this.environment = environment;
    this.files = new AssignmentFiles(environment.storage());
    this.assembler = assembler;
    this.converter = converter;
    this.onAssignment = onAssignment;
  }

  /**
   * Returns the bytes of the stored assignment, if its format version is at most {@code
   * lastVersion}. Blocks on storage.
   */
  public static Optional<byte[]> readOutdated(Storage storage, int lastVersion) throws IOException {
    return new AssignmentFiles(storage).readOutdated(lastVersion);
  }

  /** Returns 0 without an assignment. */
  public long getAppliedVersion() {
    return appliedVersion;
  }

  /** Applies the stored assignment, if any. Blocks on storage. */
  public void load() throws IOException {
    List<Update> stored = files.readUpdates();
    if (!stored.isEmpty()) {
      receivedVersion = stored.getLast().version();
      receivedDigest = stored.getLast().digest();
      applyEdits(stored);
      applyAssignment(receivedVersion, converter.convertAssignment(assembler.buildAssignment()));
    }
  }

  public void handleUpdate(String manager, Update update) {
    if (update.version() <= receivedVersion) {
      return;
    }
    if (!update.isComplete() && update.baseDigest() != receivedDigest) {
      environment.transport().send(manager, new AssignmentMessage.MissingBase(update.attempt()));
      return;
    }
    receivedVersion = update.version();
    receivedDigest = update.digest();
    environment
        .tracer()
        .recordEvent(EventKind.ASSIGNMENT_RECEIVED, update.edits().length, update.version());
    pendingUpdates.add(update);
    storePendingUpdates();
  }

  private void storePendingUpdates() {
    if (isStoring || pendingUpdates.isEmpty()) {
      return;
    }
    isStoring = true;
    List<Update> updates = List.copyOf(pendingUpdates);
    pendingUpdates.clear();
    environment
        .scheduler()
        .submit(
            Scheduler.Executor.CONTROL,
            () -> {
              applyEdits(updates);
              A assignment = assembler.buildAssignment();
              files.storeUpdates(updates, assembler.getEntries());
              return converter.convertAssignment(assignment);
            },
            converted -> {
              isStoring = false;
              applyAssignment(updates.getLast().version(), converted);
              compactFilesIfDue();
              storePendingUpdates();
            });
  }

  /** It follows the acknowledgement, so that no change waits for it. */
  private void compactFilesIfDue() {
    if (files.isReplacementDue()) {
      environment
          .scheduler()
          .execute(
              Scheduler.Executor.CONTROL,
              () -> files.replaceBase(assembler.getEntries()),
              () -> {});
    }
  }

  private void applyEdits(List<Update> updates) {
    for (Update update : updates) {
      assembler.applyEdits(AssignmentEdits.decode(update.edits()), update.isComplete());
    }
  }

  private void applyAssignment(long version, T converted) {
    appliedVersion = version;
    onAssignment.accept(converted);
    environment.tracer().recordEvent(EventKind.ASSIGNMENT_APPLIED, 0, version);
  }
}
