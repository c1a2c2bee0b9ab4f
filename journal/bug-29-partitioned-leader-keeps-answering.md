# Bug 29: a partitioned leader kept answering

A model that tested histories under faults found it. Half a minute into a partition, the old leader served an old epoch and 404 for an
applied change, and `apply` waited at it.

**Cause.** Ratis checks for a majority only after 2 s without an event, and the leader repeated a proposal more often than that.

**Fix.** `FollowerTracker` counts the followers' answers. A request is served only if a majority has answered within 1 s, the shortest
election timeout. After 2 s the manager gives up the role, which ends waiting requests. Ratis records when an answer arrived and not
when it was sent, so the lease is longer by that delay.

**Cost.** A leader whose followers both stall for a second returns 503, which clients retry.

**Tests.** `RatisLogTest.partitionedLeaderStepsDownWhileItKeepsProposing` and `LeaderLeaseTest`.
