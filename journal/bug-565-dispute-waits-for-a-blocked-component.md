# Bug 565: a dispute waited for a component that could not recompute

**Found by** the simulator, in seed 6007105: a region with pinned replicas stayed stopped for good, although the nondeterministic version had been replaced.

**Cause.** The managers wait for the recomputation of every component that reads no unconfirmed one. One of those was correct, but shared a fragment with a consumer of the defect. Without pipelines, that fragment
needs a quorum for each input, so it never passed the disputed tick.

**Fix.** Once one such component has a quorum of votes, those without one are not awaited. One that is merely slower is then treated like a downstream component: it gets its ranked candidate without a vote,
and needs a second dispute if it is nondeterministic too.
Running each halted replica as a fragment of its own would avoid that, but turns every edge of a disputed region into a subscription. It was not built.

**Test.** `SimulationRunTest.disputeEndsWithoutTheVoteOfABlockedComponent` replays the seed, so it loses its effect when the generators change.
