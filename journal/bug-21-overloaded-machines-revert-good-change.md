# Bug 21: overloaded machines revert a good change

Known from [the design of automatic reverts](automatic-revert.md). **It is open, and no fix was tried.**

**Cause.** Workers time steps by the wall clock. If most workers of a watched component are short of CPU time, its steps look like overruns.
Timing them by the thread's CPU time would tell the two apart, at the cost of a system call in the cycle path. The revert of a version that does
overrun is also slow on busy cores, up to 17 s, because every accepted input must still pass through it.

**Test.** `AutomaticRevertTest.ignoresMachinesOnWhichEveryComponentOverruns` shows the first part, and is expected to fail.
