# Bug 320: a delivered command is logged as absent

Found by reading the [selection](selecting-a-state.md), and shown in the simulator. Two gateways got no frames for three ticks before a component became nondeterministic.
The third delivered those commands on time, and lost power. All three then logged the last of them as absent.

**Cause.** A selection makes every command absent that no running gateway has delivered. That includes commands on which a quorum had agreed, because publishers serve no gateway
from the fence on, and the recomputation discards their frames.

**Fix.** A dispute has a further state before the fence. In it the replicas only stop, and report their hashes. `CommandDrain` finds the newest step that a quorum shares, and the managers wait until a majority
of each commanded group has delivered that command, or reports that it cannot continue its history. `specs/drain.pml` checks that order. `specs/trust.pml` needed no change, because a replica there may pause at any time.

| rejected option | reason |
| --- | --- |
| Wait for the group's logged results | Another component of the group may need a lowered quorum to produce them, and a region with a dispute gets none |
| Move the fence from the stopping to the halting state | It saves one log entry, but a dispute that starts again after a recomputation must stop with the fence in place, so the state would need a flag |
| Wait for one gateway | It may fail next, before its peers have fetched the results |

**Cost.** One log entry and one round of reports, which is 100 ms in the simulator.

**Limit.** The wait ends after 10 s, so that one group cannot stall the others' dispute. A command can thus still be absent if a majority of its group reaches no worker for that long, and the third gateway fails too.
The model shows a second double fault: a replica that steps on without reaching the managers, and a gateway that fails.

**Test.** `GatewayRestartInDisputeTest.logsTheCommandsThatOnlyACrashedGatewayHasDelivered`. Its two gateways used to be cut off until the fence, which now waits for them, so they reconnect 2 s after the replicas have stopped.
The random simulator no longer excuses an absent command before the defect when a gateway fails.
