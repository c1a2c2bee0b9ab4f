# Bug 207: a failure after its period reverted the last wave of a paused rollout

**Found by** a model that tested the fix of bug 174. Half a minute after an unrelated failure began, the managers reverted a good wave.

**Cause.** Outages were logged for the last wave of an unfinished rollout without end, and all of them were subtracted from the time of a defect.

**Fix.** A wave is observed only until its wait and its revert period have elapsed.

**Test.** `RolloutTest.failureAfterThePeriodOfAPausedWaveRevertsNothing`.
