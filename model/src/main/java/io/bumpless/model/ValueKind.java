package io.bumpless.model;

/** What a substation or component produced at one tick. Only {@link #PRESENT} has a payload. */
public enum ValueKind {
  PRESENT,
  ABSENT,
  FAILED
}
