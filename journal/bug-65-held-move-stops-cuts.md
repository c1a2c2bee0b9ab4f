# Bug 65: a held move of a single replica stopped the cuts of its region

Found by two models, which tested the workers and client histories. The cut was as old as the hold.

**Cause.** The archive copied snapshots only while its assignment had one host. The new host made two, but does not count for a cut before
the change is applied.

**Fix.** The assignment names the only applied host as the source of the archives. A cut also no longer prefers a drained archive to its
successor. `status` lists a cut that is five intervals old as `checkpoint_overdue`.

**Cost.** None.

**Test.** `RecoveryAfterChangeTest.completesCutsWhileTheMoveOfASingleReplicaIsHeld`.
