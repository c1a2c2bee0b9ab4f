package io.bumpless.client.substation;

/** The first outcome of a cycle that the application is told. It never changes. */
public enum CycleStatus {
  /** The input was accepted, and the command arrived by the deadline. */
  ON_TIME,
  /** The deadline passed with no other outcome. */
  LATE,
  /** The input is applied nowhere. */
  REFUSED,
  /** The input was accepted, but a component failed, so there is no command. */
  FAILED,
  /** The application sent no input for the tick. */
  UNSENT
}
