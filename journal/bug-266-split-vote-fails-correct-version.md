# Bug 266: One lost and one faulty worker fail a correct version

A model that tested the core found it. One of three workers was down for over 10 s, and a bit flipped in another's heap. After six recomputations the component was failed.
Its successor then gave over 120 wrong commands: a JAR continued from the faulty worker's state, and a built-in type without the steps since the cut.

**Cause.** One vote against another counted as nondeterminism once the third worker was lost.

**Fix.** The dispute waits for the missing vote, or for a restart of the faulty worker, if the code is evidently not the cause: the type is built in, or one replica reproduces a delivered output that the other contradicts.
A change that removes or resets the component, or replaces the version of a JAR, ends the wait.

**Failed attempt.** The first rule also waited for a `probe` with `fault: nondeterministic`, which the script of bug 265 showed. In the second, a new version did not end the wait.
A model that tested it stalled a region for good with a JAR that keeps a value in a field, which gives the same reports once one worker has restarted.

**Rejected.** Replicas that each repeat their own result prove nothing, because so does code that keeps a random value in a field. Trusting the replica that reproduces the outputs would let it count alone during a dispute.

**Cost.** The region has no commands while it waits, and such a JAR is not reverted automatically.

**What is impossible.** If a JAR's two replicas reproduce all delivered outputs and differ only afterwards or only in their states, a faulty worker and nondeterministic code give the same reports.
Waiting would then stop the region for every such version. So the component is failed after its delivered ticks, and the next cut names either state.

**Tests.** `MissingVoteTest`. Its `correctJarIsNotFailedForAnUndeliveredDifference` is expected to fail.

**Closed later.** The dispute [now always waits](selecting-a-state.md) for the third vote or a change. The test is no longer expected to fail.
