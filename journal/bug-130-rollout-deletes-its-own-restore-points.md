# Bug 130: a rollout deletes its own restore points

Found by a model that tested the operator's tools. After a rollout of five waves with `--save-state`, the first wave's restore point was
gone.

**Cause.** Each wave counted towards the four requested restore points.

**Fix.** The requested restore points of one rollout count as one. Those logged before format 3 name no rollout, so a replay keeps the same
ones.

**Cost.** Workers store as much as for one `apply --save-state` of all waves.

**Test.** `RolloutTest.requestedRestorePointsOfAllWavesAreKept`.
