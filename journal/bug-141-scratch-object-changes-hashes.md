# Bug 141: a lazily allocated scratch object changes other hashes

**Found by** a model that tested the clients. The step that allocates it iterates a `HashSet` of objects of that class in another order than later
steps.

**Cause.** An identity hash counts the earlier allocations of its class in the step.

**Fix.** None yet. One hash for all objects of a class would cure it, but makes each lookup linear, and would exhaust the budget of components that
run today.

**Test.** `DeterminismTest.lazyScratchObjectChangesNoOtherHash` is expected to fail.
