# Bug 285: an activation joined a live replica to a lagging one

**Found by** the random simulator, seed 422012. One worker was down, and repair was adding its replicas to another. Four cycles from the activation of a change on were late.

**Cause.** The change put a live replica and one that was 50 ticks behind in one fragment. Both would start it at the activation tick, so it was not split, and the live one waited. Its vote was needed.

**Fix.** `FragmentSet` also splits a fragment at a replica that is more than 16 ticks behind the others. The pieces are joined once they meet, as after any recovery.

**Cost.** None without a lagging replica.

**Test.** `SimulationRunTest.activationWaitsForNoLaggingReplica`. It was not shown on real processes.
