# Bug 147: an invalid digest file stopped a manager's compaction

A model that tested the fixes of the managers' storage found it; no release had it. After one damaged character in a snapshot's `.md5`
file, the manager wrote over 200 snapshots for 600 entries, and deleted none.

**Cause.** After each snapshot, the manager had Ratis look for the latest one. Ratis finds none if any digest file is invalid.

**Fix.** Once a new snapshot is durable, older ones with an invalid digest file are deleted.

**Cost.** None.

**Test.** `RaftDirectoryTest.newSnapshotSupersedesOneWithAnInvalidDigestFile`.
