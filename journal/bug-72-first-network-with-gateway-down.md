# Bug 72: The first network cannot be applied while a gateway is down

Models that tested the gateways and client histories found it. The change rolled back after 60 s, although two of three gateways ran.

**Cause.** A gateway votes in a new group without hearing from a member only if that member has told this process that it does not know the group. Gateways without a common group exchanged nothing.

**Fix.** After its start, a gateway asks every other gateway until it has one answer. One that has never heard a member since its own start still waits for it, because it cannot tell a new disk from a lost one.

**Cost.** One connection between any two gateways, and ten requests a second to a gateway that has not answered yet.

**Test.** `GatewayRecoveryTest.firstNetworkIsAppliedWhileAGatewayIsDown`.
