# Bug 247: An archived snapshot keeps a single copy

A model that read the fix of bug 189 found it, and a test showed it. If a component's other machines were down at an archived tick, only one disk had that snapshot. Its loss cost `replay` a starting state.

**Cause.** A worker copied other workers' archives only onto a new disk.

**Fix.** Every 5 minutes, `ArchiveRepair` also copies the snapshots of its worker's components that only one worker has. After a pass that all workers answered, it lists only the newest ones.

**Cost.** One listing per pair of workers in that interval. Until the copy, `node safe-to-stop` does not know of the single one.

**Test.** `ArchivedSnapshotTest.otherHostsCopyASnapshotThatOnlyOneHasArchived`.
