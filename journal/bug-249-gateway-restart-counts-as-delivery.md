# Bug 249: a gateway's restart makes a crashing step count as delivered

**Found by** the simulator, with seeds 151765, 152405, 153555, 153875, 154265, 155885 and 160935. A new version exhausted its workers, and a gateway restarted during the dispute. The version was never failed, and
neither a revert nor a removal could be prepared. The fix of bug 220 caused it, and it was never released.

**Cause.** The managers repeat a crashing step if gateways have delivered it, and took the fenced ends as proof. Those are upper bounds: a restarted gateway reports every tick that was sealed by then.

**Fix.** Gateways also report the end of the commands that they have received or logged. Only a step before that end is repeated.

**Cost.** One more field in the node protocol. A step is failed instead of repeated if every gateway that had its command is down, or has restarted before logging it.

**Test.** `GatewayRestartInDisputeTest`, with `CRASH`.

**Still open.** That cost loses delivered steps, up to the last second before a power loss of the gateways. Their disks then equal those after a step that never succeeded, which must be failed. Only an fsync before each delivery could tell the two apart.
`ReplayCrashAfterPowerLossTest.repeatsAStepWhoseResultNoGatewayHasSynced` is expected to fail.

**Closed later.** A crashing step is [now failed](selecting-a-state.md) only if its workers have run since before its tick began, so no gateway needs to remember a delivery. The test is no longer expected to fail.
