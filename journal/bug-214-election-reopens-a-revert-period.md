# Bug 214: an election reopens an expired automatic revert period

A model that read the code suspected it, and a test showed it. While cuts stalled, a new leader reverted a change for a defect that began long after its period.

**Cause.** Only the leader's memory knew how long a change had run. Its successor started from the last cut, and counted the time since as an outage.

**Fix.** The leader logs the observed tick when a period ends, and whenever the log is two checkpoint intervals behind it.

**Cost.** One log entry per watched change, and one more every 20 s while its cuts stall.

**Tests.** `AutomaticRevertTest.electionDoesNotReopenThePeriodWhileCutsStall` and `electionDoesNotRestartThePeriodWhileCutsStall`.
