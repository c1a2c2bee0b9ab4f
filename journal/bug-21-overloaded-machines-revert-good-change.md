# Bug 21: overloaded machines reverted a good change

Known from [the design of automatic reverts](automatic-revert.md). With 32 busy processes on the workers' 2 cores, a version whose steps take
9 ms of a `wcet_us` of 12 ms was reverted, because they took 23 ms by the wall clock.

**Cause.** Workers timed steps only by the wall clock.

**Fix.** After a step has overrun, the worker also measures the CPU time of that replica's steps, and only that counts as a defect. `status` still
shows the overruns. In the same run the good version now stays, and one that takes 30 ms is still reverted.

**Not a defect.** Reverting a slow version took up to 17 s on busy cores. It must still compute every input that was accepted before the activation,
or results would depend on timing. Gateways limit that backlog by refusing inputs.

**Cost.** Two system calls for each step of a replica that has just overrun.

**Tests.** `WorkerStatisticsTest.overrunIsSignificantOnlyByItsCpuTime` and `AutomaticRevertTest.ignoresOverrunsThatUseLittleCpuTime`.
