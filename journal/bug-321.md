# Bug 321: three cycles got no result after a change during a dispute

**Found by** one run of `ChangeDuringDisputeTest.newDelayedInputGetsNoValueFromUnselectedSteps` with a lead of 8 ticks. The client never got the final result of ticks 124, 126 and 127
of the substation whose component began to differ near tick 120. Later cycles had results.

**Not reproduced.** The same commit passed that class alone, and 72 further runs of the method. The defective component hashes readings of the real clock, so the seed does not determine these runs.

**Cause.** Unknown. The ticks lie between the first difference and the selected cut, where a gateway must log each command or its absence. [Bug 320](bug-320-delivered-command-logged-as-absent.md) is in the same range.

**Next.** Derive the component's differing outputs from the seed and the replica, search seeds for the failure, and keep one as an expected failure.
