# Bug 87: a rollout skips its wait

Found by a model that tested changes and reverts. Three waves of ten minutes that renamed their substations completed in 5 s.

**Cause.** The wait counted the ticks of the groups that name the regions. Those were empty, and a condition on no group holds.

**Fix.** It counts the groups of the wave's substations, or any running group if the wave left none.

**Test.** `RolloutTest.waitsAfterAWaveThatRenamesItsSubstation` and `waitsAfterAWaveThatRemovesItsRegion`.
