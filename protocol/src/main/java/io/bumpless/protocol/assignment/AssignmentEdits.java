package io.bumpless.protocol.assignment;

import io.bumpless.protocol.Codec;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * The difference between two assignments. No key occurs twice.
 *
 * @param entries those that are added or replaced
 */
public record AssignmentEdits(List<AssignmentEntry> entries, List<EntryKey> removedKeys) {
  private static final Codec<AssignmentEdits> CODEC = Codec.of(AssignmentEdits.class);

  /** Returns the edits that turn an empty assignment into {@code entries}. */
  public static AssignmentEdits ofEntries(Collection<AssignmentEntry> entries) {
    return new AssignmentEdits(List.copyOf(entries), List.of());
  }

  public static AssignmentEdits decode(byte[] bytes) {
    return CODEC.decode(bytes);
  }

  public byte[] encode() {
    return CODEC.encode(this);
  }

  public void applyTo(Map<EntryKey, AssignmentEntry> entriesByKey) {
    removedKeys.forEach(entriesByKey::remove);
    entries.forEach(entry -> entriesByKey.put(entry.getKey(), entry));
  }
}
