# Bug 141: a lazily allocated scratch object changes other hashes

**Found by** a model that tested the clients. The step that allocates it iterates a `HashSet` of objects of that class in another order than later
steps.

**Cause.** An identity hash counts the earlier allocations of its class in the step.

**Fix.** From [semantics version 1](semantics-versions.md) on, a `HashMap` or `HashSet` iterates in insertion order, so its order depends on no hash. The formula stays, because the attempts below found no better one.
The value of such a hash, and the order of a `ConcurrentHashMap` or `Hashtable` with such keys, still depend on the allocation, as the manual says.

**Failed attempts.** Counting objects for each chain of constructor and factory calls cured all but growing pools. It was undone, because a model that tested it found two
worse bugs: the upgrade moved 96 delivered increments to another record, and steps that allocate small objects took 2 to 9 times as long.

One hash for all objects of a class makes each lookup linear, and would exhaust the budget of components that run today. Numbering
objects at their first `hashCode` call makes the hashes of a reused array of objects depend on which of them earlier steps looked up.

Undoing and repeating a step whose allocation counts were new kept the formula, and cured a single lazy allocation. It was undone too: a model that tested it found that the first 32 steps after each
activation took twice their admitted time (16 late cycles), and that a component with a memo repeated every step, and was never on time.

No formula can serve both: the pinned one makes a step's hashes depend on whether it allocates the scratch object, and a replica cannot know whether the delivering one did.
A lazy static constant with a factory method now has its own count (bug 260).

**Test.** In `DeterminismTest`, `lazyScratchObjectChangesNoOrder` and `growthOfAScratchPoolChangesNoOrder`. They compared hashes before, and now compare the order of a set. `identityHashesEqualThoseOfTheLastRelease` pins the formula.
`concurrentHashMapHasOneOrderAfterARestart` is expected to fail.
