# Bug 27: a full disk was taken for a corrupt log

A model that tested gateways and managers found it. Two managers restarted on full disks, and replaced their intact logs with that of a
lagging peer. An applied change was lost.

**Cause.** `RaftDirectory` took every `IOException` for corruption, also that of writing Ratis's lock file.

**Fix.** It reads the files without opening Ratis's storage. Only a failed checksum or parse is corruption; any other error stops the
node before it answers a peer.

**Cost.** `RaftSegmentFile` depends on Ratis's segment format. A manager with an unreadable file stays down until its directory is repaired
or emptied.

**Tests.** `RaftDirectoryTest.readsTheWholeLogIfNoFileCanBeWritten` and `throwsForAReadErrorInsteadOfReportingCorruption`.
