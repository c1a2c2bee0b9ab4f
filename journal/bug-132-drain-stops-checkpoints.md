# Bug 132: with one undrained worker, a new single replica stopped the cuts of its region

Found by a model that tested the operator's tools. `backup` timed out, and `status` listed no problem.

**Cause.** A cut needs two disks, but no archive or holder was ever placed on a drained worker.

**Fix.** A drained worker that is up takes the second copy if there is no other.

**Cost.** Cuts still wait while only one worker of a larger cluster is up. `status` shows that as `checkpoint_overdue`.

**Test.** `SavedStateTest.takesTheSecondDiskFromADrainedWorkerIfThereIsNoOther`.
