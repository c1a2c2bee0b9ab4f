# Bug 30: A single gateway starts on a corrupt seal log

A model that tested the gateways found it. After one flipped bit, the gateway sealed accepted ticks again as empty, and every later command was wrong.

**Cause.** The replay skips the rest of a segment after a bad frame and relies on peers, also in a group that has none.

**Fix.** A group's only gateway refuses to start if the damage cannot be a torn write. Intact frames after the damage do not prove that, because the pages of one write persist in any
order. Two things do: a decision of a tick that the replay lacks, which is logged only after the record's fsync, and a checksum that one inverted bit explains. Larger damage
within the last write cannot be told from a torn one.

**Cost.** A start reads the unused end of each segment. Such a gateway needs the intact file, or a restore from a backup.

**Tests.** `SealLogIntegrityTest`. `SealingFaultTest` restarts single gateways on torn writes.

## The manager

A model that tested the managers' storage found it. After one flipped bit in the length of an entry, a single manager started with one
of four applied changes. Ratis's reader takes an entry that ends beyond the file for the end of the log.

`SegmentFile` now accounts for every byte of a segment: it is a valid entry, zeros, an interrupted last entry, or corruption.
`RaftDirectoryTest.reportsEveryFlippedBitOfALengthAsCorruption` shows it.
