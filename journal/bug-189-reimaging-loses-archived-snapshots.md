# Bug 189: re-imaging all workers loses the archived snapshots

Found by a model that tested the operator's tools. After each worker had been re-imaged in turn, with the consent of `safe-to-stop`, `replay` had no starting state
for earlier cycles. The running state, the inputs and the results were intact.

**Cause.** A worker archives only its own files. The managers do not know them, and no worker copies them.

**Open.** No fix has been tried. A worker with an empty disk would have to list and copy its peers' archives, and count as recovered only then. Until then, keep the
`archived-*` files of a worker through its re-image.

**Test.** `ArchivedSnapshotTest`, which is expected to fail.
