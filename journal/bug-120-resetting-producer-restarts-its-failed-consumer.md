# Bug 120: resetting a producer restarts its failed consumer

Found by a model that tested the core. A component whose state was lost sent commands from its initial state, after a revert had reset only
its producer.

**Cause.** A reset producer has a new stream, so its consumers get a new revision. A forced failure covered only the earlier revisions.

**Fix.** The plan marks a revision that only follows a new stream, and such a revision inherits the failure. Plans of log format 2 lack the
mark, so a replay does not fail ticks that were delivered.

**Cost.** Log format 3.

**Test.** `SnapshotDurabilityTest.resettingAProducerDoesNotEndTheFailureOfItsConsumer`.
