# Bug 69: a leader that reached only managers kept its role

A model that tested histories under faults found it. With the leader cut off from all gateways and workers, changes were refused and
cuts stopped.

**Cause.** Only the links between managers decided who leads.

**Fix.** A leader that lacks most gateways or most workers asks its peers to probe their own connections. `LeadershipTransfer` hands
the role to one that does better five times in a row. Stepping down unconditionally was rejected: it would cause elections throughout a
real outage.

The first version probed only the leader's own connections, and a model that tested it blocked only the opposite direction. A node now
also counts as unreachable if it accepts connections, but the leader has had no message from it for 3 s.

**Cost.** Two messages in the node protocol. Changes wait about 8 s. If no manager hears the nodes, each tries the role about once a
minute.

**Tests.** `RatisLogTest.transfersLeadershipToAManagerThatReachesTheWorker` and `LeadershipTransferTest`.
