# Bug 244: a replay merges distant steps into one fragment

**Found by** the simulator, with seed 131758. After a change that removed two components, all workers crashed before the next cut. The region stopped for good, with every node up.

**Cause.** A replay ran the first and the last step of a fragment as one piece, without the steps between them. Those ran in a live piece, of which one step read the first
and another fed the last. So each piece waited for the other. The fixes of bugs [190](bug-190-replays-wait-for-each-other.md) and [230](bug-230-replay-waits-for-live-replica.md) follow
paths between components, and there was none: only the live piece joined them. The code of `3c718a5` merges such steps too.

**Fix.** A piece ends at every step that the replay omits. Each piece, live or temporary, is then a range of the planned order and waits only for steps before that range, so no loop can form.

**Cost.** A replay of scattered components has more pieces, each with its own subscriptions.

**Test.** `SplitFragmentTest.replaysTwoComponentsAroundALivePieceThatReadsOneAndFeedsTheOther`.
