# Bug 69: a leader that reached only managers kept its role

A model that tested histories under faults found it. With the leader cut off from all gateways and workers, changes were refused and
cuts stopped.

**Cause.** Only the links between managers decided who leads.

**Fix.** A leader that lacks most gateways or most workers asks its peers to probe their own connections. `LeadershipTransfer` hands
the role to one that does better five times in a row. Stepping down unconditionally was rejected: it would cause elections throughout a
real outage.

**Cost.** Two messages in the node protocol. Changes wait about 8 s.

**Tests.** `RatisLogTest.transfersLeadershipToAManagerThatReachesTheWorker` and `LeadershipTransferTest`.
