# Bug 195: A recomputation that agrees discards the recorded outputs

A model that tested the fix of [bug 1](bug-1-delivered-ticks-failed.md) found it. One component differed once, and another was failed before the next cut. A healthy consumer lost the ticks up to the first dispute.

**Cause.** A recomputation recorded nothing, and the first step after it restarted the recording.

**Fix.** A recomputation has a recording of its own, which replaces the old one if the region continues from it. Until then the old one is the evidence of what was delivered.

**Cost.** Both recordings share the limits of memory and disk during a dispute.

**Test.** `RecordingRetentionTest.failureAfterAnAgreedRecomputation`.
