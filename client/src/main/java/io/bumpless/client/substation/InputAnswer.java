package io.bumpless.client.substation;

/** What became of a sensor input. */
public enum InputAnswer {
  /** Every component that reads it applies it exactly once. */
  ACCEPTED,
  /** It is applied nowhere. */
  REFUSED,
  /** The application sent no input for the tick. */
  UNSENT,
  /** No gateway answered within the client's resolution limits. */
  UNKNOWN
}
