# Bug 283: a partly reverted wave was shown as reverted

**Found by** a model. After a partial automatic revert, `rollout status` showed the wave as `reverted`, although its other edits still ran.

**Cause.** The status counted any applied revert of the wave, also a partial one, or one that had been reverted itself.

**Fix.** It asks `ChangeQueue.findEffectiveRevert`, as `history` does. Such a wave is shown as `applied`.

**Test.** `RolloutTest.waveIsRevertedOnlyOnceAllItsEditsAreUndone`.
