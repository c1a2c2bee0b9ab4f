package io.bumpless.protocol.api;

import io.bumpless.model.Since;

/** A rule for changes and moves that an administrator can enable. */
public enum Safeguard {
  /** No change but a revert is committed. */
  FREEZE,
  /** Every change is held until someone other than its submitter commits it. */
  SECOND_APPROVER,
  /** Every change has an automatic revert period of at least ten minutes. */
  @Since(2)
  AUTO_REVERT,
  /** Replicas stay on slow workers. See journal/leaving-slow-workers.md for what that costs. */
  @Since(4)
  NO_RELOCATION
}
