# Bug 160: the log of a release replayed to restore points that it had deleted

A model that reviewed the fix of bug 122 suspected it. After an upgrade, a manager listed restore points whose files the workers had deleted.
Managers whose snapshots had different indexes could list different ones.

**Cause.** The fix of bug 122 changed which restore points an `Apply` entry drops, also for stored entries.

**Fix.** The entry says whether log format 3 wrote it, and an older one follows the older rule.

**Cost.** One field in log format 3.

**Test.** `FormatTwoLogTest.replayDropsTheRestorePointsThatItsReleaseDropped`.
