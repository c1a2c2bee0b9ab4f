# Bug 194: one wrong worker cost cycles when a change ended the pipelines

**Found by** the simulator, in 2 of about 12,000 seeds (49293 and 60323). A region recomputed, and four to six cycles were late.

**Cause.** The wrong worker had spoiled the state of a healthy one in its pipeline. After the change, a new replica on the healthy worker trusted that
local state, and one on the wrong worker differed too. In the other seed, a cut with a tick before the change probably ended the former hosts' votes
too early; that was not confirmed.

**Fix.** Until a cut has compared the states, a region without pipelines votes on local inputs too. A cut does not count for that while new hosts are
unconfirmed.

**Cost.** One field per route in formats 3. For one cut interval, such inputs wait for a second replica.

**Tests.** `WrongReplicaTest.changeThatEndsPipelinesBesideAWrongWorkerCostsNoCycle`. `CutTest.cutBeforeTheEndOfThePipelinesDoesNotEndTheVoteOnLocalInputs` has the rule on cuts.
