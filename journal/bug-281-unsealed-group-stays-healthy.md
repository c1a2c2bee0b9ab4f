# Bug 281: a group that seals nothing stays healthy

Found by a model that tested the core. While the fsyncs of all gateways hung, `status` called the region healthy, until they counted as down after 10 s.

**Cause.** Gateways count only sealed ticks, and the misses that clients report. The test's client sent no `ReportLate`. With those reports the region is degraded within half a second.

**Fix.** `GroupHealth` reports `commands_stopped` if no recent command was on time, and the sealed ticks are over a second behind every member's clock. Without the clients' reports that takes up to four seconds.
Clocks that have all stepped forward look the same, so the message names them as a possible cause.

**Test.** `HealthReportTest.everyGatewayDiskHangsAndNoClientReportsIt`.
