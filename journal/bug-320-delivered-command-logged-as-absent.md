# Bug 320: a delivered command is logged as absent

Found by reading the [selection](selecting-a-state.md), and shown in the simulator. Two gateways got no frames for three ticks before a component became nondeterministic.
The third delivered those commands on time, and lost power. All three then logged the last of them as absent.

**Cause.** A selection makes every command absent that no running gateway has delivered. That includes commands on which a quorum had agreed, because publishers serve no gateway
from the fence on, and the recomputation discards their frames.

**Not fixed.** The replicas need no fence while they only stop. It could move to the halting state, and the managers could wait in between until a running gateway has each command that two replicas share.
That changes the order that `specs/trust.pml` checks, and the wait must exclude forked and expired subscriptions.

Waiting for the group's results before the fence was rejected. Another component of the group may need a lowered quorum to produce them, and a region with a dispute gets none.

**Test.** `GatewayRestartInDisputeTest.logsTheCommandsThatOnlyACrashedGatewayHasDelivered` is expected to fail. If the gateway survives, its peers take its results, which
`peersTakeTheCommandsThatOnlyOneGatewayHasDelivered` checks.
