# Bug 247: An archived snapshot keeps a single copy

A model that read the fix of bug 189 found it, and a test showed it. If a component's other machines were down at an archived tick, only one disk had that snapshot. Its loss cost `replay` a starting state.

**Cause.** A worker copied other workers' archives only onto a new disk.

**Fix.** Every 5 minutes, `ArchiveRepair` also copies the snapshots of its worker's components that only one worker has. After a pass that all workers answered, it lists only the newest ones.

That left up to 5 minutes in which `node safe-to-stop` approved the only holder. The second fix had a worker start such a pass when its cut passed an archived tick without a snapshot of its own.
It forgot that at a restart, and found nothing while another region's cut kept the holder's file in use.

**Third fix.** The holder knows when its archive grows, so it asks instead. After it has archived a snapshot, or restarted, `ArchiveAnnouncer` repeats a request to the other holders of its components until each has
finished a pass, and `safe-to-stop` refuses meanwhile. The archive offers a snapshot once the cut has passed it, even if its file is still in use.

**Cost.** One listing per pair of holders in each pass. A worker is not safe to stop for about 2 s every 85 minutes, and while one of those holders is down after that.

**Test.** `ArchivedSnapshotTest.otherHostsCopyASnapshotThatOnlyOneHasArchived`, `approvesNoStopOfTheOnlyHolderOfASnapshot` and `MissedArchiveSnapshotTest`.
