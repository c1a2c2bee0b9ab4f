# Bug 170: two replicas that differ confirm a restore point

Suspected by a model that read the code, and shown in the simulator. One of two replicas had a wrong state when its component was removed. That state became
the restore point, and replaced the correct copy.

**Cause.** The quorum of two replicas is one, so the first host's digest won.

**Fix.** Both must agree, as for a cut. A difference is a dispute, and the region recomputes the state.

**Cost.** The restore point waits for the second replica while that is caught up.

**Test.** `WrongSavedStateTest.recomputesARestorePointOnWhichTwoReplicasDiffer`.
