# Bug 141: a lazily allocated scratch object changes other hashes

**Found by** a model that tested the clients. The step that allocates it iterates a `HashSet` of objects of that class in another order than later
steps.

**Cause.** An identity hash counts the earlier allocations of its class in the step.

**Fix.** In a step, objects are counted for each chain of constructor and factory calls (`AllocationSites`). Scratch objects then shift no hash that
another place in the code draws, and have the same hashes whichever step allocates them.

Two other ways were rejected. One hash for all objects of a class makes each lookup linear, and would exhaust the budget of components that run today. Numbering
objects at their first `hashCode` call makes the hashes of a reused array of objects depend on which of them earlier steps looked up.

**Still open:** in a pool that grows over several steps, an object's hash depends on how many the pool already had. Only one hash per class would cure that.

**Cost.** Two calls around each such call. Objects that a step allocates have other hashes than in earlier releases, so a `HashSet` of them has another order.

**Test.** `DeterminismTest.lazyScratchObjectChangesNoOtherHash`; `growthOfAScratchPoolChangesNoHash` is expected to fail.
