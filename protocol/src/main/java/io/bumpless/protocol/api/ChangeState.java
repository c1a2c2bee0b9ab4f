package io.bumpless.protocol.api;

/** The life cycle of a change. */
public enum ChangeState {
  QUEUED,
  PREPARING,
  /** Prepared and rehearsed, and waiting for an operator to commit or cancel it. */
  HELD,
  COMMITTED,
  APPLIED,
  REFUSED,
  ROLLED_BACK;

  public boolean isFinal() {
    return this == APPLIED || this == REFUSED || this == ROLLED_BACK;
  }
}
