package io.bumpless.runtime.storage;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Takes the assignments that managers send to a node. Each is fsynced and decoded off the event
 * loop before it is applied, and an older version never replaces a newer one.
 */
public final class AssignmentStore<T> {
  private static final Codec<Versioned> CODEC = Codec.of(Versioned.class);

  /** Turns the bytes of an assignment into what the role applies. */
  @FunctionalInterface
  public interface Decoder<T> {
    T decode(byte[] assignment) throws IOException;
  }

  private record Versioned(long version, byte[] assignment) {}

  private final Scheduler scheduler;
  private final Tracer tracer;
  private final AtomicFile file;
  private final Decoder<T> decoder;
  private final Consumer<T> onAssignment;
  private long receivedVersion;
  private long appliedVersion;

  public AssignmentStore(Environment environment, Decoder<T> decoder, Consumer<T> onAssignment) {
    this.scheduler = environment.scheduler();
    this.tracer = environment.tracer();
    this.file = createFile(environment.storage());
    this.decoder = decoder;
    this.onAssignment = onAssignment;
  }

  /**
   * Returns the bytes of the stored assignment, if its format version is at most {@code
   * lastVersion}. Blocks on storage.
   */
  public static Optional<byte[]> readOutdated(Storage storage, int lastVersion) throws IOException {
    return createFile(storage)
        .readOutdated(lastVersion)
        .map(content -> CODEC.decode(content).assignment());
  }

  /** Returns 0 without an assignment. */
  public long getAppliedVersion() {
    return appliedVersion;
  }

  /** Applies the stored assignment, if any. Blocks on storage. */
  public void load() throws IOException {
    Optional<ByteBuffer> content = file.read();
    if (content.isPresent()) {
      Versioned stored = CODEC.decode(content.get());
      receivedVersion = stored.version();
      apply(stored.version(), decoder.decode(stored.assignment()));
    }
  }

  public void receive(long version, byte[] assignment) {
    if (version > receivedVersion) {
      receivedVersion = version;
      tracer.recordEvent(EventKind.ASSIGNMENT_RECEIVED, assignment.length, version);
      scheduler.submit(
          Scheduler.Lane.CONTROL,
          () -> {
            file.write(CODEC.encode(new Versioned(version, assignment)));
            return decoder.decode(assignment);
          },
          decoded -> apply(version, decoded));
    }
  }

  private static AtomicFile createFile(Storage storage) {
    return new AtomicFile(storage, "assignment", FormatVersions.ASSIGNMENT);
  }

  private void apply(long version, T decoded) {
    appliedVersion = version;
    onAssignment.accept(decoded);
    tracer.recordEvent(EventKind.ASSIGNMENT_APPLIED, 0, version);
  }
}
