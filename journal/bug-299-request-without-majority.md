# Bug 299: a request that changed nothing succeeded without a majority

**Found by** lifting a freeze that was not set, on a leader that had just lost its followers.

**Cause.** A request proposed its entry, and then waited for the state to show its effect. If the state showed it already, the answer came at once. An earlier, opposite proposal could still be applied after it.

**Fix.** Each request that another can undo waits for its own entry: safeguards, draining, pausing or resuming a rollout, and deleting an import. The API server's listen backlog was also raised from the JDK's 50 to its limit of 1,024 connections.

**Test.** `OperatorControlTest.aRequestThatChangesNothingStillNeedsAMajority`.
