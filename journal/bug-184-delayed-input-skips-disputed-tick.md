# Bug 184: a resolution fails ticks that a delayed input has passed on

Found by the simulator, with a component whose replicas differed at single ticks. Another region had used its later outputs, but the resolution then failed every
step from the differing one on. After the correction, that region saw a counter fall.

**Cause.** A delayed input skips a tick without a quorum. The logged outputs ended before that tick, so the dispute repeated until the failure started there.

**Fix.** If every replica has recorded a tick and no quorum agrees, the resolution logs that output as failed, and continues with the later ones.

**Cost.** The component's state contains the step whose output is failed.

**Not covered.** The later outputs must be of the same revision. Without that condition, commands of a correcting change contained failed steps (`EpochBarrierTest`). So a delayed
input that skips the disputed tick, and then accepts an output of the next revision, can still pass on a state that the resolution changes. One of 200 simulated runs with two
nondeterministic stages showed that.

**Test.** `SkippedDisputeTest`.
