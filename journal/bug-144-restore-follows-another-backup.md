# Bug 144: a restore follows that of another backup

Found by a model that tested the fix of bug 60. After an interrupted `restore`, that of another backup with equal states exited 0 without effect.

**Cause.** The command recognized its earlier run by the checksum of the states alone.

**Fix.** The change's comment has the manifest's SHA-256. The command follows only a change with that comment, and an applied one only while its
epoch runs.

**Cost.** None.

**Test.** `BackupAndRestoreTest` tries another backup after its interruption.
