# Bug 189: re-imaging all workers loses the archived snapshots

Found by a model that tested the operator's tools. After each worker had been re-imaged in turn, with the consent of `safe-to-stop`, `replay` had no starting state
for earlier cycles. The running state, the inputs and the results were intact.

**Cause.** A worker archived only its own files. The managers did not know them, and no worker copied them.

**Fix.** On a new disk, `ArchiveRepair` lists the other workers' archives page by page. It copies the snapshots of its own components, and any other
that only one worker has, such as those of a removed component. It reports the workers that it has yet to cover. `safe-to-stop` refuses those, and
`status` shows `saved_state_missing`. A marker file records the end, so a restart continues an unfinished copy.

**Cost.** Three messages and one field in the node protocol. Maintenance waits for the copy, at up to 64 MiB/s. A worker of an earlier release has no marker,
so it does this once after the upgrade. A snapshot of a component that the worker no longer holds ends up with two copies, not three. The oldest
snapshots are left out if the archive's space limit is reached.

**Test.** `ArchivedSnapshotTest`.
