# Bug 63: preparing a migration stalled every host

**Found by** a model that tested the workers. A step that rewrote a record of 320 KB word by word made an unrelated region miss 99% of its cycles.

**Cause.** The record was converted again once per write, on the event loop.

**Fix.** `RecordRanges` merges the writes, so each written record is converted once per step. That conversion runs as part of the step, so a long one leaves
the event loop like any overrun. With 60 records of 1 MiB written in each step, another region missed 0 of 184 cycles, and the component's own 99.

**Not covered.** The component's own region waits for it, and admission does not count it. Deferring the conversion would stall the switch instead, for as many
records as were written meanwhile. It would also hide a converter that throws on those records until after the commit, where steps then fail (bug 8).

**Test.** `MigrationTest`, in which `convertsARecordThatEveryStepWritesOnlyAtTheSwitch` is expected to fail.
