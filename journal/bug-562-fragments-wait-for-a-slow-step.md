# Bug 562: fast replicas waited for a slow step

**Found by** the simulator, in seed 5004671, as two cycles that were 60 ms late. Its slow step took at most 16 ms, which hid the size of the fault.

**Cause.** A worker rebuilds all fragments whose plans share a component at once, between their ticks. A slow component is a fragment of its own, but it shares plans with fast ones while a switch to fast is pending, and after
a switch to slow until the next cut. Their rebuild then waited for its step. That stopped them if their region had merged with another, or if one of them was swapped. With a step of 7 s, directed tests missed 123 of 784 and 106 of 516 cycles.

The seed showed a second fault. When a replica moved to another region in the middle of a tick, only the old region learned of that tick's end. The new one waited for its next timeout check, up to 200 ms. That needs no slow component.

**Fix.** A rebuild omits a replica in a slow step, as it omits one that a replay does not run, and leaves its fragment alone. It is repeated when the step ends. The end of a tick wakes the region that has the replica now.

That fix was incomplete. An action that waited for the end of a slow step, such as a rehearsal, still held all fragments of the group, and so made another slow component late (seed 6007123). It now holds only that replica's.

**Tests.** `shortStepsContinueDuringALongOneWhileASwitchToFastIsHeld`, `SlowComponentTest.regionsMergeDuringALongStepWithoutAMissedCycle` and `formerNeighborIsSwappedDuringTheFirstLongStepWithoutAMissedCycle`.
