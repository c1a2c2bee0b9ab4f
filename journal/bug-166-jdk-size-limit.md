# Bug 166: a size limit of the JDK counted as a failure of the machine

**Found by** a model that read the fix of bug 80. A step that asked the JDK for a text of 4 GiB stopped its replica on every worker, instead of failing.

**Cause.** The JDK throws `OutOfMemoryError` for a result that no array can hold, without allocating it. The budget refuses most such calls first, but not all.

**Fix.** `MachineErrors` recognizes those errors by their messages. The simulator's defective component had relied on them, and now throws an error without the engine's mark.

**Test.** `DeterminismTest.sizeLimitOfTheJdkFailsOnlyTheStep`.
