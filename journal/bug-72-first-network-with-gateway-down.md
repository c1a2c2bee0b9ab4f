# Bug 72: The first network cannot be applied while a gateway is down

Models that tested the gateways and client histories found it. The change rolled back after 60 s, although two of three gateways ran.

**Cause.** A gateway cannot tell a new disk from a lost one. So it voted in a new group without hearing from a member only if that member had told this process that it does not know the group.
Gateways without a common group exchanged nothing.

**First fix.** After its start, a gateway asks every other gateway until it has one answer. That did not help if a member had not run since.

**Fix.** A group's plan names the incarnations of the gateway processes that ran when it was planned. Such a process is older than the group, so it has lost no vote in it, and votes at once.
Incarnations are random, so an old assignment cannot mislead a later process. One that starts after the plan recovers from its peers, as after any restart.

**Cost.** One connection between any two gateways, ten requests a second to a gateway that has not answered yet, and three numbers per group in the managers' log.

**Tests.** The two `firstNetworkIsApplied` methods of `GatewayRecoveryTest`.
