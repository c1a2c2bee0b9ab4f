# Bug 113: a single manager did not start after a power loss

A model that tested power losses found it. It refused a last entry that lacked its first page. It also confirmed an entry that a killed
process had left in the page cache, and later found a gap.

**Cause.** `TornEntryDetector` needed the entry's length, and a start read the files without syncing them.

**Fix.** An entry with an unwritten first sector is torn if no valid entry follows. A single manager syncs each entry by itself, so
only the last can be torn. A start syncs every file first.

**Cost.** A single manager has no group commit.

**Tests.** `RaftDirectoryTest.discardsOnlyTheLastEntryForAnUnwrittenSector` and `syncsEverythingThatItReads`.
