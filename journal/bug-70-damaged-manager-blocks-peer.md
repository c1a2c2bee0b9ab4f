# Bug 70: a flipped bit on one manager kept another out

A model that tested gateways and managers found it. A restarted manager stayed down while a peer's snapshot was damaged. A flipped name
in `raft-meta.conf` removed a manager for good.

**Cause.** Recovery always chose the same peer, which only logged the failed checksum. Ratis's membership file has no checksum.

**Fix.** Recovery prefers another peer after a failed attempt. A manager that cannot read its files writes a new snapshot from memory,
and a leader checks its files while a follower lags. The membership files are deleted at each start, since the cluster file has the
same names.

**Cost.** The leader reads its snapshot every 10 s while a follower lags.

**Tests.** `RatisLogTest.recoversFromPeersWhoseSnapshotsAreCorrupt`, `VoterRecoveryTest` and
`RaftDirectoryTest.reliesOnNoMetadataWithoutAChecksum`.

A later check corrupted every closed segment of a running leader while a follower lagged. The follower had caught up after 28 and 36 s, and
nothing was lost.
