# Bug 262: caches that read each other escaped the budget

**Found by** a model that tested the fix of bug 235. The derivations of two caches read both at the next lower order. The step never ended, and a corrected version timed out in its preparation.

**Cause.** Each derivation has its own budget, and its first read of each cache is free. Nothing limited the nesting.

**Fix.** A read, with all derivations below it, may take 16 budgets. A cached value counts with the iterations that its derivation took, so warm and cold replicas fail the same step.

Charging a read of a cache whose derivation is in progress was rejected: a value's cost would then depend on who reads it, and so on what the caches hold.

**Cost.** A step that needs more now fails.

**Test.** `InstanceTest.limitsCachesThatReadEachOtherWhateverTheyHold`.
