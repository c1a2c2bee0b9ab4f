# Bug 196: A past shortage of memory fails other components

A model that tested the fix of bug 10 found it. Memory was short for 3 s. 27 s later, a component of another region grew, and was failed although 30 GB were free.

**Cause.** `GrowthGuard` repeated a refusal for ten minutes, for every table with the same layout and a greater size.

**Fix.** A refusal repeats only for the same definition, table and tick. That component's growth at earlier ticks is a replay, and waits for memory instead.

**Test.** `GrowthGuardTest.refusesNoOtherComponentAndNoOtherTickOnceMemoryIsFree`.
