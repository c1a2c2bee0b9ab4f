# Bug 185: `status` did not name a manager that still ran the old release

A model that tested upgrades found it. One of three managers was started with the old release. No leader was elected, and `status` said only that
each manager was not the leader.

**Cause.** Only a leader reported protocol versions, and a restarted manager does not vote before it has heard both peers.

**Fix.** A manager that does not lead names each peer with another protocol version in its refusal. The upgrade guide says which managers must run.

**Cost.** None.

**Test.** `LeaderlessManagerTest`.
