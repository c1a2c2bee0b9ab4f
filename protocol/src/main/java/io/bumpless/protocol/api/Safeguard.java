package io.bumpless.protocol.api;

/** A restriction on changes that an administrator can enable. */
public enum Safeguard {
  /** No change but a revert is committed. */
  FREEZE,
  /** Every change is held until someone other than its submitter commits it. */
  SECOND_APPROVER
}
