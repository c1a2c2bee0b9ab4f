# Bug 183: collecting recorded outputs stalls the managers

Found by a model that tested the core. Eight nondeterministic components with 24 KB outputs differed. Every worker then counted as down, and the
resolution never ended. The fix of [bug 1](bug-1-delivered-ticks-failed.md) had caused it.

**Cause.** Each status repeated up to 32 MiB of recordings, on the connection of the polls. A late status was left out, so the collection never ended.

**Fix.** A status and a resolution hold at most 256 KiB of payloads, and checksums for the rest. Workers fetch those from each other on the bulk connection.
Sending all payloads to the leader once was rejected: the assignments would carry them back beside the polls.

**Cost.** Until the next cut, payloads beyond 256 KiB depend on a running worker that has recorded them, instead of on the log.

**Test.** `LargeOutputTest.statusesAndAssignmentsStaySmall`.
