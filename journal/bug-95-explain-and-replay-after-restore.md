# Bug 95: `explain` named a change of the old cluster, and `replay` failed for a new region

Found by a model that tested the operator's tools. After a restore, `explain` named the wrong change and user. `replay` found "no starting
state" for a region that was added within its range.

**Cause.** Epoch numbers start again at a restore, and the first change with the number was taken. A replay could start only before
`--from`.

**Fix.** `explain` takes the last change with that epoch. A region that does not exist yet at `--from` starts empty.

**Cost.** None.

**Test.** `BackupAndRestoreTest` and `ReplayStartTest.startsARegionThatIsCreatedWithinTheRange`.
