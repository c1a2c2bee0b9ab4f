# Bug 141: a lazily allocated scratch object changes other hashes

**Found by** a model that tested the clients. The step that allocates it iterates a `HashSet` of objects of that class in another order than later
steps.

**Cause.** An identity hash counts the earlier allocations of its class in the step.

**Fix.** None. A fix changes the hashes, and an upgrade replays delivered ticks, so it also needs the old formula for the ticks of an earlier release.

**Failed attempts.** Counting objects for each chain of constructor and factory calls cured all but growing pools. It was undone, because a model that tested it found two
worse bugs: the upgrade moved 96 delivered increments to another record, and steps that allocate small objects took 2 to 9 times as long.

One hash for all objects of a class makes each lookup linear, and would exhaust the budget of components that run today. Numbering
objects at their first `hashCode` call makes the hashes of a reused array of objects depend on which of them earlier steps looked up.

**Test.** In `DeterminismTest`, `lazyScratchObjectChangesNoOtherHash` and `growthOfAScratchPoolChangesNoHash` are expected to fail. `identityHashesEqualThoseOfTheLastRelease` pins the formula.
