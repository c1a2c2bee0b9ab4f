# Bug 154: a rollout waited for ever in a region without commands

**Found by** simulator seed 31921. After its only wave was applied, the rollout never completed.

**Cause.** The fix of bug 131 took a group without on-time commands for an outage, also if its ticks were computed.

**Fix.** Only a lost gateway majority or an overdue backlog counts as an outage.

**Test.** `SimulationRunTest.rolloutEndsInARegionWithoutCommands`.
