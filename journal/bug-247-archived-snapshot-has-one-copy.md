# Bug 247: An archived snapshot keeps a single copy

A model that read the fix of bug 189 found it, and a test showed it. If a component's other machines were down at an archived tick, only one disk had that snapshot. Its loss cost `replay` a starting state.

**Cause.** A worker copied other workers' archives only onto a new disk.

**Fix.** Every 5 minutes, `ArchiveRepair` also copies the snapshots of its worker's components that only one worker has. After a pass that all workers answered, it lists only the newest ones.

That left up to 5 minutes in which `node safe-to-stop` approved the only holder. So a worker whose cut passes an archived tick without a snapshot of its own starts such a pass after 2 s, and reports the
component's other holders as pending until it ends.

**Cost.** One listing per pair of workers in each pass. `status` lists the pending copy for a few seconds.

**Not covered.** The copy waits for the periodic pass if that worker restarts in those seconds, or if the holder archives the file later because another region's cut still needs it.

**Test.** `ArchivedSnapshotTest.otherHostsCopyASnapshotThatOnlyOneHasArchived` and `MissedArchiveSnapshotTest`.
`approvesNoStopOfTheOnlyHolderOfASnapshot` shows a file that is archived late, and is expected to fail.
