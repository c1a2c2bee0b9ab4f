# Bug 182: an error of the JVM in the running version blocked its revert

**Found by** the simulator, in 8 of the seeds 40000 to 47999. The revert was rolled back with "the worker could not run the rehearsal".

**Cause.** A rehearsal also steps the running version and unchanged consumers, and their errors counted against the change.

**Fix.** There, such an error only fails that step.

**Test.** `RehearsalTest.acceptsAReplacementOfAVersionThatRaisesAnErrorOfTheJvm`.
