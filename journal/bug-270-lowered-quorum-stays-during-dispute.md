# Bug 270: A lowered quorum is not restored during a dispute

A model that tested the core found it. After an outage, the quorum was lowered onto the first worker that returned, whose replay then lacked memory. Two healthy workers followed, but the region stayed down until the first was killed.

**Cause.** The declared quorum returned only once its replicas had caught up. The dispute halted them, and counted only the crashing voter.

**Fix.** While a voter crashes in a recomputation, the declared quorum returns as soon as its workers are up.

**Failed attempt.** Restoring it in every dispute brought bug 246 back: the outputs that only the voter had recorded no longer had a quorum.

**Test.** `CrashedStepEvidenceTest.restoresALoweredQuorumWhoseOnlyVoterCrashes`.
