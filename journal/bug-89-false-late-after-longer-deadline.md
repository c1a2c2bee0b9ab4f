# Bug 89: a longer deadline gave false late statuses

**Found by** a model that tested the clients. After a change from 100/40 ms to 500/200 ms, five cycles were reported late, and their commands were
then executed.

**Cause.** A client learns a deadline from a tick's answer, which came only after the new input wait. It then applied it to that tick alone.

**Fix.** The first tick of a longer deadline keeps the previous input wait, and clients apply a new deadline to all later ticks. The command of a
cycle that was reported late is always withheld. A new message was rejected, because released clients could not decode it.

**Cost.** The longer input wait starts one tick later.

**Test.** `TimingChangeTest`, `CycleTest.withholdsTheCommandOfACycleThatWasReportedLate` and `test_longer_deadline_applies_to_later_open_cycles`.

**Still open.** A client that gets no reply of the first tick within the previous deadline reports that cycle late, and withholds a command that meets the longer one. One that misses a shorter deadline reports late cycles only at the previous one.
No fix exists: a client that hears nothing cannot tell which deadline is in force. `DeadlineChangeTest.resultsAreOnTimeIfTheClientMissesTheFirstReplyWithTheLongerDeadline` is expected to fail.
