# Bug 40: a manager that could not store a snapshot counted as healthy

A model that tested the managers' storage found it. A follower's disk filled during a snapshot install. It kept running, and
`safe-to-stop` approved the other follower.

**Cause.** Ratis only logs a failed install, and the leader counted every follower that answered heartbeats.

**Fix.** A failed system call in any Raft request stops the node. Ratis uses `IOException` for invalid requests too, so `DiskErrors`
looks at where the exception was created. Abandoned snapshots are deleted. A follower counts only if it has what was committed 3 s ago.

**Cost.** `status` shows a manager as down while it is more than 3 s behind.

**Test.** `DurabilityInterceptorTest.stopsTheNodeForADiskErrorButNotForAChunkOutOfOrder`.
