# Bug 63: preparing a migration stalled every host

**Found by** a model that tested the workers. A step that rewrote a record of 320 KB word by word made an unrelated region miss 99% of its cycles.

**Cause.** The record was converted again once per write, on the event loop.

**Fix.** `RecordRanges` merges the writes, so each written record is converted once per step. That conversion still runs on the event loop, and
admission does not count it.

**Test.** `MigrationTest.convertsARecordOnceHoweverOftenAStepWritesIt`.
