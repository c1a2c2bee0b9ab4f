# Bug 222: one snapshot that exceeds the archive evicts or blocks all others

Found by a model that read the fix of bug 189, and reproduced in tests. A snapshot larger than a tenth of the disk deleted every archived snapshot, also those of other
regions, and then itself. A new disk that met one copied no older snapshot, and `safe-to-stop` then let their last holder go.

**Cause.** Both took a snapshot that does not fit for a full archive.

**Fix.** Such a file is not archived, and `ArchiveRepair` skips the snapshots that do not fit.

**Refuted.** With one replica, draining and re-imaging each worker in turn loses no archived snapshot, because the component's second machine has it too.

**Tests.** `CheckpointArchiveTest.snapshotThatExceedsTheArchiveEvictsNoOther`, and in `ArchivedSnapshotTest`, `copiesOlderSnapshotsIfTheNewestExceedsTheNewDisksArchive`
and `keepsTheSnapshotOfASingleReplicaWhileEachWorkerIsDrainedAndReimaged`.
