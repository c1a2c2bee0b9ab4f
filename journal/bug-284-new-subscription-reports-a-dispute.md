# Bug 284: a new subscription reported a dispute before its third copy

**Found by** the random simulator, seed 404503. One worker sent a wrong frame, which the others outvoted. The managers still recomputed the region, and 34 cycles were missed.

**Cause.** A gateway subscribed for a prepared change 2 ms before its periodic check. The check found no progress since "the last check", and two copies that differed. The third copy came a moment later.

**Fix.** A subscription is not stalled at its first check.

**Cost.** A real dispute at the very first tick of a subscription is reported 0.2 s later.

**Test.** `StreamHubTest.newSubscriptionWaitsAWholeCheckIntervalForTheThirdCopy`.
