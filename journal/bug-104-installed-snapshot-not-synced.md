# Bug 104: an installed Raft snapshot was never synced

A model that tested power losses found it. After an emulated power loss, a follower's installed snapshot was empty. With the leader's
disk lost too, an applied change was gone.

**Cause.** Ratis syncs neither a received snapshot nor the directory of a new segment.

**Fix.** `StateMachineAdapter` syncs the snapshot before Ratis renames it, and the log's directory before each fsync of a segment. The
rename is synced before the reply. A start undoes an install that ended between its two renames.

**Cost.** One more fsync, of a directory, for each batch of entries.

**Tests.** `DurabilityInterceptorTest.syncsTheNamesOfSegmentsAndInstalledSnapshotsBeforeReplying` and
`RaftDirectoryTest.undoesAnInterruptedSnapshotInstallation`.
