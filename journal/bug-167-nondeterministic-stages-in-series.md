# Bug 167: nondeterministic components in series lose delivered ticks

Found by a model that tested the core. Two stages kept a clock reading in a field. The first was failed after its delivered ticks, but the second from the
cut, and a healthy consumer lost 149 ticks.

**Cause.** The resolution logged only the first stage's outputs. The replay then replaced the second stage's recording with outputs that differed.

**Fix.** A resolution logs the delivered outputs of every recorded component that has differed, also if it does not fail it.

**Cost.** Larger entries and assignments until the next cut, within the limits of [bug 1](bug-1-delivered-ticks-failed.md).

**Test.** `DefectiveVersionTest.consumerOfTwoNondeterministicStagesKeepsTheDeliveredTicks`.
