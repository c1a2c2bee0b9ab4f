# Bug 190: two replays wait for each other

Found by the simulator, with seed 49384. Two workers had skipped an activation, its restore point never got a quorum, and the region completed no further cut.

**Cause.** The replay held the first and the last of three components in series, in one fragment. That waited for the middle one, whose own replay waited for the first.

**Fix.** A replay includes every component on a path between two that it was asked for.

**Test.** `ReplayTest`.
