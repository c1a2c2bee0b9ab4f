# Bug 141: a lazily allocated scratch object changes other hashes

**Found by** a model that tested the clients. The step that allocates it iterates a `HashSet` of objects of that class in another order than later
steps.

**Cause.** An identity hash counts the earlier allocations of its class in the step.

**Fix.** The formula stays, because an upgrade replays delivered ticks. Instead, a step that has read such a hash is undone and repeated if its counts of allocated objects are new for this
component object. The repetition finds the scratch object in its field, so it computes what the later steps of every release do. It writes no log line or metric.

**Still open.** A pooled object keeps the hash from the step that allocated it, which differs on a replica that has restarted. An earlier release delivered results that depend on this history, so
no formula without it can reproduce them. A lazy allocation is also missed if its counts equal those of an earlier step, or after 32 repetitions that changed nothing.

**Cost.** In a component that hashes such objects, the first step takes twice as long, as do at most 31 others, and each one that allocates scratch objects. A `replay` of the one step in which an earlier release
allocated a scratch object can differ.

**Failed attempts.** Counting objects for each chain of constructor and factory calls cured all but growing pools. It was undone, because a model that tested it found two
worse bugs: the upgrade moved 96 delivered increments to another record, and steps that allocate small objects took 2 to 9 times as long.

One hash for all objects of a class makes each lookup linear, and would exhaust the budget of components that run today. Numbering
objects at their first `hashCode` call makes the hashes of a reused array of objects depend on which of them earlier steps looked up.

**Test.** In `DeterminismTest`, `lazyScratchObjectChangesNoOtherHash` and `scratchObjectOfARareBranchChangesNoOutputStateOrMetric`. `identityHashesEqualThoseOfTheLastRelease` pins the formula.
`growthOfAScratchPoolChangesNoHash` is expected to fail.
