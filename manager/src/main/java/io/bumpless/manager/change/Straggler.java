package io.bumpless.manager.change;

/** A node or replica that is up but unprepared, although others could stand in for it. */
public record Straggler(Kind kind, String reason) {
  /** What the change would lack without it, from the most to the least. */
  public enum Kind {
    /** A second rehearsal of a new version, which alone shows that two workers agree on it. */
    SECOND_REHEARSAL,

    /** A replica of an edited component, or the check of a delayed input's consumer. */
    REPLICA,

    /** No redundancy: a third rehearsal, or a spare copy for the moment until it has the plan. */
    SPARE
  }
}
