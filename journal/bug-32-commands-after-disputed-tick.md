# Bug 32: Commands of a new epoch overtake a disputed tick

A model that checked client histories found it. A correcting change activated while earlier ticks had no quorum. Its commands were delivered on time, from a state with steps
that the managers then failed.

**Cause.** Each revision of a group has its own subscriptions, so ticks were ordered only within one revision.

**First fix.** A gateway withheld a revision's commands until every earlier tick of the group had its results. That waited for too much (bug 155), and for too little:
the simulator showed wrong commands when the change connected the component to another group or to a delayed input.

**Fix.** For each command and delayed input of a new epoch, `BarrierPlanner` finds the components whose earlier steps it depends on, and earlier readers that
cover them. A quorum on a value is one on everything upstream of it, so one reader per component is enough. `EpochBarriers` withholds the new values until those readers have
accepted all earlier ticks, and asks another group's gateways if necessary. Withheld frames are requested again whenever a resolution may have invalidated them.

**Rejected.** A gateway could subscribe to the other group's commands itself, but would have to read them from the cut on.

**Cost.** A list in the assignment and two messages, in formats that are unreleased. A newly connected group's first command waits for one round trip between gateways,
beside its computation. The first value of a newly connected delayed input can be absent. So is one of an epoch that the gateway's assignment does not describe yet.

**Without an earlier reader.** No barrier covers a component that no gateway read, or only through a delayed producer that the change removes. The simulator showed wrong commands, and the failure of the correct new version.
If later values were accepted, the resolution now keeps those steps: it logs one replica's outputs for the unread ticks, and fails only the version that differed, after the accepted ticks.

**Tests.** `EpochBarrierTest`, and `DefectiveVersionTest.changeDuringADisputeDeliversNoCommandFromFailedSteps`. The simulator starts half of its remedies at the onset of the defect,
and half of its replacements add a delayed input.
