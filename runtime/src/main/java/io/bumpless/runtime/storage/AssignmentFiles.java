package io.bumpless.runtime.storage;

import io.bumpless.protocol.AssignmentMessage.Update;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.assignment.AssignmentEdits;
import io.bumpless.protocol.assignment.AssignmentEntry;
import io.bumpless.runtime.Storage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * A node's assignment on its disk: a complete one, and a second file with the updates since. Both
 * are replaced atomically, so a damaged file is never mistaken for an interrupted write, and the
 * node never starts on an older assignment than one that it has acknowledged. Its calls block.
 */
final class AssignmentFiles {
  private static final String BASE_NAME = "assignment";
  private static final String UPDATES_NAME = "assignment-updates";

  /** Below this size, the fsyncs of a replacement cost more than its bytes. */
  private static final int MIN_REPLACEMENT_BYTES = 32 << 10;

  private static final Codec<Base> BASE_CODEC = Codec.of(Base.class);
  private static final Codec<Updates> UPDATES_CODEC = Codec.of(Updates.class);

  /** What the content of the first file starts with, in every format version. */
  private record Versioned(long version, byte[] assignment) {}

  private record Base(Versioned content, long digest) {}

  private record Updates(long baseVersion, List<Update> updates) {}

  private final Storage storage;
  private final AtomicFile baseFile;
  private final AtomicFile updatesFile;
  private final List<Update> updates = new ArrayList<>();

  /** 0 until this process has written the first file. */
  private long baseVersion;

  /** What may be written to the second file before replacing the first one is cheaper. */
  private long remainingBytes;

  AssignmentFiles(Storage storage) {
    this.storage = storage;
    baseFile = new AtomicFile(storage, BASE_NAME, FormatVersions.ASSIGNMENT);
    updatesFile = new AtomicFile(storage, UPDATES_NAME, FormatVersions.ASSIGNMENT);
  }

  /** Returns the encoded assignment, if its format version is at most {@code lastVersion}. */
  Optional<byte[]> readOutdated(int lastVersion) throws IOException {
    return baseFile
        .readOutdated(lastVersion)
        .map(
            content -> {
              byte[] bytes = new byte[content.remaining()];
              content.get(bytes);
              return Codec.of(Versioned.class).decodePrefix(bytes).assignment();
            });
  }

  /** Returns the complete assignment and the later updates, or nothing if a file is damaged. */
  List<Update> readUpdates() throws IOException {
    Optional<Base> base = baseFile.read().map(BASE_CODEC::decode);
    Optional<ByteBuffer> later = updatesFile.read();
    if (base.isEmpty() || (later.isEmpty() && !storage.list(UPDATES_NAME).isEmpty())) {
      return List.of();
    }
    Versioned content = base.get().content();
    List<Update> stored = new ArrayList<>();
    stored.add(
        new Update(
            content.version(), 0, Update.EMPTY_DIGEST, base.get().digest(), content.assignment()));
    later
        .map(UPDATES_CODEC::decode)
        .filter(file -> file.baseVersion() == content.version())
        .ifPresent(file -> stored.addAll(file.updates()));
    return stored;
  }

  /** Durably stores {@code added}, after which the assignment consists of {@code entries}. */
  void storeUpdates(List<Update> added, Collection<AssignmentEntry> entries) throws IOException {
    updates.addAll(added);
    if (baseVersion == 0 || added.stream().anyMatch(Update::isComplete)) {
      replaceBase(entries);
    } else {
      byte[] content = UPDATES_CODEC.encode(new Updates(baseVersion, updates));
      updatesFile.write(content);
      remainingBytes -= content.length;
    }
  }

  /** Returns true once {@link #replaceBase} is cheaper than writing the updates again and again. */
  boolean isReplacementDue() {
    return remainingBytes < 0;
  }

  /** Replaces both files by {@code entries}, which must result from the stored updates. */
  void replaceBase(Collection<AssignmentEntry> entries) throws IOException {
    Update last = updates.getLast();
    byte[] assignment = AssignmentEdits.ofEntries(entries).encode();
    baseFile.write(
        BASE_CODEC.encode(new Base(new Versioned(last.version(), assignment), last.digest())));
    storage.delete(UPDATES_NAME);
    updates.clear();
    baseVersion = last.version();
    remainingBytes = Math.max(assignment.length, MIN_REPLACEMENT_BYTES);
  }
}
