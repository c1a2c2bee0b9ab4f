package io.bumpless.manager.change;

/** A node or replica that is up but unprepared, although others could stand in for it. */
public record Straggler(Kind kind, String reason) {
  /** What the change would lack without it, from the most to the least. */
  public enum Kind {
    /** A second rehearsal of a new version, which alone shows that two workers agree on it. */
    SECOND_REHEARSAL,

    /** A replica of an edited component, or the check of a delayed input's consumer. */
    REPLICA,

    /** A spare copy, for the moment until its node has the plan. */
    SPARE,

    /** Nothing but a further rehearsal, by a replica that can step without it. */
    THIRD_REHEARSAL
  }

  boolean reducesRedundancy() {
    return kind == Kind.SECOND_REHEARSAL || kind == Kind.REPLICA;
  }
}
