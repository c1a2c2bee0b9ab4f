# Bug 74: an automatic revert waits for an approver

Found by a model that tested changes and reverts. It stayed queued behind an operator's held revert while every cycle failed.

**Cause.** No revert overtook another.

**Fix.** An automatic revert overtakes operators' uncommitted reverts, except one of the same change that needs no approver.

**Test.** `AutomaticRevertTest.overtakesARevertThatWaitsForItsApprover`.
