# Bug 296: retired workers stayed problems, and delayed every repair

**Found by** draining five of nine workers and switching them off. `status` listed five problems for good, and the next failed worker was repaired after 120 s instead of 10.

**Cause.** `FailureDetector` saw most workers down, which it takes for an outage that will end. Workers that had died one by one over months had the same effect.

**Fix.** A worker that is drained and holds no component is retired. It is no problem, and is not counted in an outage. Neither is a worker that has been silent for longer than the longest repair delay.
Leaving out every idle worker was rejected: a site with one idle worker of three would then no longer count as a zone outage.

**Test.** `RepairTest.retiredWorkersAreNoProblemAndDelayNoRepair`, and the two tests after it.
