# Bug 62: a change commits although an unedited component lacks the plan

Found by a model that checked clients' histories under faults. With the leader cut off from two of five workers, a change was applied, and
its region then missed nearly every cycle.

**Cause.** `Preparation` required a quorum only of edited and rehearsed components, but a worker steps no input of an epoch that it does not
know.

**Fix.** The commit also waits until a quorum of every component of its regions has the plan.

**Cost.** A region with a component that has no quorum cannot be changed until repair or a resolution has given it one. That includes reverts,
as the fault model says; a minority that is down delays none (`revertCommitsWhileAMinorityOfAnUneditedComponentIsDown`).

**Test.** `DegradedNodesTest.commitWaitsUntilAQuorumOfEachUneditedComponentHasThePlan`.
