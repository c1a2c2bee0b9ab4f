package io.bumpless.protocol.assignment;

/**
 * Identifies an {@link AssignmentEntry} within one assignment.
 *
 * @param id a stream, group or region, or 0
 * @param qualifier an epoch or tick, or 0
 */
public record EntryKey(Kind kind, int id, long qualifier) implements Comparable<EntryKey> {
  /** There is one for each type of entry. */
  public enum Kind {
    WORKER_SETTINGS,
    EPOCH,
    REGION,
    SCHEDULE,
    COMPONENT,
    FRAGMENT,
    PREPARATION,
    DELAYED_CHECKS,
    SAVED_STATE,
    CUT,
    ROUTE,
    GATEWAY_SETTINGS,
    GROUP,
    GROUP_REVISION,
    LOCATION,
    ENDED_GROUPS;

    public EntryKey createKey(int id) {
      return new EntryKey(this, id, 0);
    }

    public EntryKey createKey(int id, long qualifier) {
      return new EntryKey(this, id, qualifier);
    }
  }

  /** Returns true for the entries that change in steady state, and alter no step or frame. */
  public boolean isForCheckpoints() {
    return kind == Kind.CUT || kind == Kind.SCHEDULE;
  }

  @Override
  public int compareTo(EntryKey other) {
    if (kind != other.kind) {
      return kind.compareTo(other.kind);
    }
    return id != other.id
        ? Integer.compare(id, other.id)
        : Long.compare(qualifier, other.qualifier);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof EntryKey key
        && kind == key.kind
        && id == key.id
        && qualifier == key.qualifier;
  }

  /** Unlike an enum's hash code, it is the same in every process. */
  @Override
  @SuppressWarnings("EnumOrdinal")
  public int hashCode() {
    return (Long.hashCode(qualifier) * 0x9E3779B1 + id) * 31 + kind.ordinal();
  }
}
