# Bug 148: a restarted manager hung after it installed a snapshot

A model that tested the first fix of bug 26 found it; the previous release passed its script. A restarted manager copied a follower's
log. The leader then installed a snapshot that this log already covered, and the manager answered no further append.

**Cause.** Ratis set its flush index back to the snapshot's end but kept the later entries, so their acknowledgment waited for ever.

**Fix.** `DurabilityInterceptor` commits up to a snapshot that the log contains, and Ratis then skips the snapshot. In an experiment, a
longer log that conflicts with the snapshot needed no such step.

**Cost.** None.

**Test.** `DurabilityInterceptorTest.skipsASnapshotThatItsLogContainsAndDeletesAbandonedOnes`.
