# Bug 178: a client that only receives missed its fail-safe

**Found by** a model that tested the clients. With a deadline of 1 s, gaps of 15 ticks between commands caused no `enterFailSafe` in either client.

**Cause.** The check compared the overdue tick with the newest command, which had passed the gap by then.

**Fix.** Executing a command makes all earlier ticks final misses, so both clients count the gap first.

**Test.** `CycleTest.clientThatOnlyReceivesCountsAGapThatEndsBeforeItsDeadline`, and its counterpart in `test_client.py`.
