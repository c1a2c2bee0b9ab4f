# Bug 184: a resolution fails ticks that a delayed input has passed on

Found by the simulator, in one of 200 runs in which a filter and its consumer were both nondeterministic. After the filter was failed, the consumer differed at a single
tick. A revert then activated, and another region read the consumer's next outputs as a delayed input. A later resolution failed the differing tick, which changed
the state behind those outputs.

**Cause.** By reading, a delayed input skips ticks that it has not accepted, so its barrier does not wait for the disputed one.

**Open.** One attempt logged the disputed output as failed and kept the step. Across revisions, that gave a correcting change a state with failed steps
(`EpochBarrierTest`). Within one revision, no test showed any effect, so it was removed.

A directed test shows it with one component and no change in progress. The gateways lose the frames of the two ticks that differ, and the delayed input
accepts the later ones. After the resolution and a correcting change, the step count that the other region reads goes backwards.
Untried: log an output without a quorum before the accepted end as failed, and keep its step.

**Test.** `SkippedDisputeTest`, which is expected to fail.
