# Bug 118: other failures hide a watched defect

Found by a model that tested the operator's tools. With 64 failing components on a worker, a later defective version was not reverted,
`status` did not name it, and its rollout went on.

**Cause.** A worker reported only the 64 problems with the lowest stream ids.

**Fix.** It reports every failure, and every overrun that is large enough for a revert. Only the detail text is limited to 64, for the
newest revisions. Ordering alone was the first idea, but 64 newer failures would still have hidden one.

**Cost.** About 30 bytes per failing replica in each report.

**Test.** `WorkerStatisticsTest.reportsEveryFailingReplica`.
