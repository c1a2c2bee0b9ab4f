# Bug 33: a restart after a removal destroyed the restore point

Found by three models, which tested the workers, the operator's tools and client histories. `revert --restore-state` timed out with "on 0 of
2 required disks".

**Cause.** A replica wrote the restore point only as it stepped past the activation. A restarted replica of a removed component retired at
once, and the next cut deleted the snapshot and the inputs from which the state could have been computed.

**Fix.** No cut passes an activation until its restore point has a logged digest and is on two disks (`CutPlanner`). While the digest is
missing, a replica of a removed component replays from the cut, and one that has skipped the activation computes the image in a temporary
replica. If every copy disappears before that cut, `SavedStatePlanner` withdraws the digest, so the replicas compute it again.

**Cost.** The first cut after a change waits for the write and one maintenance round. A recomputation needs memory for a second copy of the
state.

**Test.** `RestorePointDurabilityTest`.
