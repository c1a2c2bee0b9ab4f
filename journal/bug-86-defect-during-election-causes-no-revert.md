# Bug 86: a defect during an election causes no revert

Found by a model that tested changes and reverts. Steps threw for three ticks while the leader's machine failed, and the rollout went on.

**Cause.** A worker forgot a failure after 3 s, and an overrun when it ended. An election and the new leader's grace period take longer.

**Fix.** A replica also reports its revision's first ended failure and longest ended overrun. Ended problems count if they share a tick, so
faults of single workers at different times add up to no majority. A report holds the 64 of the newest revisions.

**Cost.** Node protocol 3; up to 64 more problems in a report.

**Test.** `DefectDuringElectionTest` and `AutomaticRevertTest.endedProblemsCountOnlyIfTheyShareATick`.
