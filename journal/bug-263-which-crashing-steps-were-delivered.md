# Bug 263: The managers misjudge whether a crashing step must be repeated

A model that tested the fixes of [bug 220](bug-220-replay-crash-fails-delivered-steps.md) and [bug 249](bug-249-gateway-restart-counts-as-delivery.md) found the first three cases on real processes, and one that tested the core the fourth.

| case | result | cause |
| --- | --- | --- |
| Another region reads the component as a delayed input | 158 delivered steps left the state | A link beyond the tick made the step count as unread |
| An ordinary new version is applied during the wait | 218 did | Any other definition ended the wait, although its successor takes over the state |
| A consumer was rewired shortly before a new step crashed | The step was repeated without end | That consumer's commands counted as proof of a delivery |
| One replica crashes, and another is lost | The step was failed | The lost replica counted as one that does not crash |

**Fix.** `GatewayReaders.hasDeliveredStep` decides from the graph at that tick: a command or a delayed input has needed the step. Such a step is repeated while the replicas that can run it are no quorum,
until a change removes or resets the component.

**Cost.** A new version no longer ends the wait.

**Regression of the first fix.** A group's logged results counted for the command streams of all its revisions, also past and held ones. A model that tested the fix stalled a region with that.
Each result now counts only for the revision of its tick, which `FenceReporterTest` checks.

**Test.** `CrashedStepEvidenceTest`.
