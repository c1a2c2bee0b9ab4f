# Bug 63: preparing a migration stalled every host

**Found by** a model that tested the workers. A step that rewrote a record of 320 KB word by word made an unrelated region miss 99% of its cycles.

**Cause.** The record was converted again once per write, on the event loop.

**Fix.** `RecordRanges` merges the writes, so each written record is converted once per step. That conversion runs as part of the step, so a long one leaves
the event loop like any overrun. With 60 records of 1 MiB written in each step, another region missed 0 of 184 cycles, and the component's own 99.

**Second fix.** The component's own region still waited in every step. `StaleRecords` now only marks written records of 256 bytes or more, once they exceed 2 MiB. The background thread converts them into buffers, and the stepping
thread takes those that were not written again. So a converter that throws on them is still found before the commit. A change is not ready while the marked records exceed those of two steps, so one that cannot keep up is rolled back without a late cycle.
Smaller amounts are converted in the step as before, because a switch that waits for the lowest-priority thread could miss a cycle that they never did. This was not timed on a cluster.

**Not covered.** The switch waits for the records that the last steps wrote, and admission does not count that.

**Test.** `MigrationTest.stepsConvertNoneOfTheManyLargeRecordsThatEachOfThemWrites`, and the three tests after it, of which the one for the switch is expected to fail.
