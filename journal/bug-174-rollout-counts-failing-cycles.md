# Bug 174: a rollout's wait elapsed while all cycles of its region failed

A model that tested the operator's tools found it. The producer of a wave's component threw, so the new version never stepped. The next wave
started, and the first was no longer watched when its defect showed.

**Cause.** Since the fix of bug 154, only ticks that were not computed counted as an outage.

**Fix.** So does the time in which a group has failed cycles and none on time. It is logged every 3 s while it lasts. The first attempt
logged it only at its end, which never came if the new version then failed too.

**Cost.** A rollout waits until such a region is corrected, or until it is cancelled.

**Test.** `RolloutTest.failingCyclesDoNotUseUpTheWaitOrTheRevertPeriod`.

A model that tested this fix repeated the bug in a group with a healthy neighbor. The time in which a component upstream of an edited one keeps throwing now counts as an
outage too (`AutomaticRevertTest.periodDoesNotElapseWhileAProducerFails`).

So does the time in which a resolution fails such a component, or in which one fails on every replica that is up, without a majority. A model that tested the operator's tools
suspected both (`waitDoesNotElapseWhileAResolutionFailsAProducer`, `waitDoesNotElapseWhileTheOnlyReplicaThatIsUpFails`).
