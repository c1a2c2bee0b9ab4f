# Bug 184: a resolution fails ticks that a delayed input has passed on

Found by the simulator, in one of 200 runs in which a filter and its consumer were both nondeterministic. After the filter was failed, the consumer differed at a single
tick. A revert then activated, and another region read the consumer's next outputs as a delayed input. A later resolution failed the differing tick, which changed
the state behind those outputs.

A directed test showed it with one component and no change. The gateways lose the frames of the two ticks that differ, and the delayed input accepts the later ones.

**Cause.** A delayed input skips the ticks that it has not received. The resolution assumed that nothing passes a tick for which a command waits, and failed that step.

**Fix.** Gateways report the last present value of each delayed input, from their seal records too, so that it outlasts the gateway that offered it. Every step upstream of that value is kept:
the resolution logs one replica's outputs where they differ, and fails the version after them. If no worker has recorded the outputs, they are logged as failed, and the steps are still kept.

**Failed attempt.** Logging each disputed output as failed, whether or not anything had passed it, gave a correcting change a state with failed steps (`EpochBarrierTest`). A failed output also changes the steps of a
consumer between the component and the delayed input.

**Cost.** The late commands of such ticks come from one replica. One list in node protocol 3, and one map entry per input in each gateway.

**Test.** `SkippedDisputeTest`.

**Still open.** If no worker has recorded the skipped outputs, as after a power loss of all of them, their commands are reported as failed although the state has their steps. Failing the steps would change values that another region
has read, and the outputs exist nowhere. `SkippedDisputeTest.powerLossOfAllWorkersLeavesNoFailedStepInTheState` is expected to fail.

**Closed later.** Since [disputes select a state](selecting-a-state.md), such commands are absent, and no step that a state contains is reported as failed. The test is no longer expected to fail.
