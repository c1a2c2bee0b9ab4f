package io.bumpless.protocol;

import io.bumpless.protocol.api.StateExport;
import io.bumpless.protocol.api.StoredSnapshot;
import java.util.List;

/** A worker's answer to a {@link StateOperation}. */
public sealed interface StateResult {
  /** The progress of an export. */
  record Described(StateExport export) implements StateResult {}

  /** The operation succeeded; {@code bytes} is empty unless it was a read. */
  record Completed(byte[] bytes) implements StateResult {}

  /** The operation cannot succeed. */
  record Refused(String reason) implements StateResult {}

  /** The answer to a {@link StateOperation.FindSnapshots}. */
  record Found(List<StoredSnapshot> snapshots) implements StateResult {}
}
