# Bug 581: a quorum was lowered while the other replicas were starting

**Found by** the [power loss of 495 nodes](full-size-with-spare-gateways.md#faults). They started within 2 to 7 s, and the leader decides 1.8 s after its election who is down. It trusted one worker alone in six host lists, for 3 to 8 s.

**Risk.** No command was wrong. That worker checks its snapshots against the log, but nothing checks its replay or its steps. So one machine with wrong memory could have commanded a substation, although three replicas promise to mask that, and two healthy ones were seconds away.

| option | verdict |
| --- | --- |
| Lower only once the others count as lost | Two dead workers would stop their region for 10 s or more instead of 2 |
| Wait for 10 s after each election | The same if the leader is lost with them, and no help if the managers kept their power |
| **Wait until the survivor has run for the repair delay** | Chosen. Only an outage of all replicas makes it wait. A worker that a step keeps crashing is exempt, because it never gets that old |

**Cost.** If only one replica returns from such an outage, its region resumes 10 s after its start instead of 3 to 5.

**Test.** `LoweredQuorumTest.trustsTheFirstReplicaAfterAnOutageOnlyOnceTheOthersHadTimeToStart`.
