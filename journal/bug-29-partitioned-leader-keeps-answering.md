# Bug 29: a partitioned leader kept answering

A model that tested histories under faults found it. Half a minute into a partition, the old leader served an old epoch and 404 for an
applied change, and `apply` waited at it.

**Cause.** Ratis checks for a majority only after 2 s without an event, and the leader repeated a proposal more often than that.

**Fix.** A request is served only if a majority has accepted Raft requests that the leader sent within the last second, the shortest
election timeout (`LeaderLease`). After 2 s without a majority's answers the manager gives up the role, which ends waiting requests.

The first version counted from the arrival of an answer. A model that tested it paused the leader: answers that had waited in the socket
renewed the lease, and reads were stale in 2 of 8 rounds.

**Cost.** A leader whose followers both stall for a second, or take over 250 ms for each round trip, returns 503 at times, which clients
retry.

**Tests.** `RatisLogTest.partitionedLeaderStepsDownWhileItKeepsProposing`, `RatisLogTest.repliesOlderThanTheElectionTimeoutRenewNoLease`
and `LeaderLeaseTest`.
