# Bug 250: steps that are reported as failed stay in the state

**Found by** the simulator, with seed 155505. A version kept a clock reading in a field, another region read it through a delayed input, and a gateway restarted during the dispute. The commands of 19 ticks failed,
but the state that the revert took over contained their steps.

**Cause.** The recomputation differed from the cut on, which moved the dispute to that tick. The delayed input had passed it, so the managers took it for a tick that was skipped without a quorum. They kept
all steps up to the restarted gateway's fenced end, and logged failures for those without an agreed output.

**Fix.** `DisputeResolver` asks whether the first tick without an agreed recording was skipped, if that follows the disputed one.

A directed test of that fix found the same result where the delayed input had really skipped the differing ticks: the ticks between the last recorded output and the gateway's restart were logged as failed.
If the recordings cover all skipped ticks, the later outputs are now computed and voted on as usual.

**Limit.** If no worker has recorded a skipped output, all outputs up to the fenced end are still logged as failed while their steps are kept, as in [bug 184](bug-184-delayed-input-skips-disputed-tick.md).
Eighteen timings of a gateway restart in that case kept no step beyond the value that the delayed input had read.

**Tests.** `GatewayRestartInDisputeTest`, with `DIVERGE_IN_FIELD`, and `SkippedDisputeTest.gatewayRestartLeavesNoFailedStepInTheState`.
