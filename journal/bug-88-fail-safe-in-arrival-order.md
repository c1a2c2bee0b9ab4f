# Bug 88: fail-safe counted statuses in arrival order

**Found by** a model that tested the clients. Three late cycles in a row caused no fail-safe, and three separate refusals caused one.

**Cause.** A refusal is known early and a late cycle only at its deadline, so statuses are not in tick order.

**Fix.** Both clients count a status once those of all earlier sent cycles are known.

**Cost.** Entering or leaving fail-safe can wait for an earlier cycle's deadline.

**Test.** `CycleTest.countsMissesThatAreReportedAfterALaterOnTimeCycle` and `refusalsAroundAnOpenCycleAreNotConsecutive`, and their equivalents in
`test_client.py`.
