# Bug 32: Commands of a new epoch overtake a disputed tick

A model that checked client histories found it. A correcting change activated while earlier ticks had no quorum. Its commands were delivered on time, from a state with steps
that the managers then failed.

**Cause.** Each revision of a group has its own subscriptions, so ticks were ordered only within one revision.

**Fix.** A gateway withholds a revision's commands until every earlier tick of the group has its results. It discards withheld commands when a resolution starts, or when it
takes the earlier results from a peer, and does not report them as delivered. Waiting per substation was rejected, because a change can connect any substation to the disputed component.

**Cost.** If some commands of a group are overdue at an activation, its other commands wait for them.

**Not covered.** By reading, a change that newly connects the disputed component to another group, or to a delayed input, can still pass on such a value. That group's gateways see no disputed tick.

**Test.** `DefectiveVersionTest.changeDuringADisputeDeliversNoCommandFromFailedSteps`. The simulator starts half of its remedies at the onset of the defect.
