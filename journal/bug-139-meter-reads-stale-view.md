# Bug 139: the execution budget threw in correct Java

**Found by** a model that tested the clients. After one tick, `clear()` of a list of stale sublists failed every step.

**Cause.** Charging a call read the size of every nested collection, which a stale view refuses.

**Fix.** No exception escapes from measuring. `clear`, `forEach` and `Collections.swap` are no longer charged for nested contents.

**Test.** `DeterminismTest.computesOneValueInEveryProcess`.
