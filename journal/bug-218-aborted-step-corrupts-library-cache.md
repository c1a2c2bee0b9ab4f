# Bug 218: an aborted step corrupted a cache of Commons Math

**Found by** a model that tested the clients. A change to a polynomial of degree 100 exhausted its budget and was rolled back. With a larger `wcet_us`, three agreeing replicas then
sent -7.4e32 instead of -0.83.

**Cause.** The abort left half a row in a static list of `PolynomialsUtils`, which all threads share. Filling it was also charged to the step, so a restarted worker could fail a step that others passed.

**Fix.** That method now extends a copy of the list, and the rows are added when it returns. It has its own budget, as have the methods that fill the cache of `DSCompiler`. An incomplete entry for a Jacobi polynomial is created again.
For any other code, a copy of the classes in which a rehearsal was aborted serves no later component.
The test also showed that an abort inside a `synchronized` block skipped its handler, and became an `IllegalMonitorStateException` without a back-off. That handler now runs.
At first an empty `catch` at the end of such a block passed for one, and no longer restored the call depth. A model that tested the fix found that (`LibraryTest`, `catchUnderLock`).

**Cost.** A step that fills such a cache can take as long as creating a component.

**Test.** `LibraryTest.cacheOfALibraryIsNeitherChargedNorCorrupted` and `ScratchIsolationTest.noComponentInheritsTheClassesOfAnAbortedRehearsal`.
