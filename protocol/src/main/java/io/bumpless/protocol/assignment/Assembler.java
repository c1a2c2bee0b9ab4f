package io.bumpless.protocol.assignment;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the entries of one assignment, and joins them into the record {@code T} that a role
 * applies. Each list and record of it that edits leave alone stays the same instance, so that the
 * role finds the changes by identity.
 */
public abstract class Assembler<T> {
  private final Map<EntryKey, AssignmentEntry> entriesByKey = new HashMap<>();

  public final Collection<AssignmentEntry> getEntries() {
    return entriesByKey.values();
  }

  /**
   * Applies {@code edits}.
   *
   * @param isComplete also removes every entry that {@code edits} does not have
   */
  public final void applyEdits(AssignmentEdits edits, boolean isComplete) {
    for (EntryKey key : isComplete ? findOmittedKeys(edits) : edits.removedKeys()) {
      AssignmentEntry removed = entriesByKey.remove(key);
      if (removed != null) {
        indexEntry(removed, false);
      }
    }
    for (AssignmentEntry entry : edits.entries()) {
      AssignmentEntry replaced = entriesByKey.get(entry.getKey());
      if (!entry.equals(replaced)) {
        if (replaced != null) {
          indexEntry(replaced, false);
        }
        entriesByKey.put(entry.getKey(), entry);
        indexEntry(entry, true);
      }
    }
  }

  /** Returns the assignment after all edits so far. */
  public abstract T buildAssignment();

  /** Records that {@code entry} is added, or else removed. */
  abstract void indexEntry(AssignmentEntry entry, boolean isAdded);

  final <E extends AssignmentEntry> @Nullable E findEntry(Class<E> type, EntryKey key) {
    return type.cast(entriesByKey.get(key));
  }

  private List<EntryKey> findOmittedKeys(AssignmentEdits edits) {
    Set<EntryKey> keys = new HashSet<>(entriesByKey.keySet());
    edits.entries().forEach(entry -> keys.remove(entry.getKey()));
    return new ArrayList<>(keys);
  }
}
