# Bug 85: a later edit ends an automatic revert

Found by a model that tested changes and reverts. After a `set` on a watched component, its failure caused no revert, and the rollout went
on.

**Cause.** A defect was attributed only to the change whose whole definition equalled the running one. A rollout learned of defects only
through reverts.

**Fix.** Every change in its period is a candidate while the component has one of its edits; the newest is reverted first. A defect in a
wave's period fails the rollout by itself.

**Cost.** If the later, unwatched edit causes the defect, the watched change is reverted all the same. If that removes an added
component, a restore point keeps its state (`savesTheStateOfAWatchedAdditionThatFailsAfterAnUnwatchedEdit`).

**Test.** `AutomaticRevertTest.laterEditOfTheComponentDoesNotEndThePeriod` and
`RolloutTest.defectAfterALaterEditOfTheComponentFailsTheRollout`.
