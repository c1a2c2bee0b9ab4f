# Bug 112: a replay ended before its state was loaded

Found by a model that tested restarts. A region never resumed, and a worker started the same replay every 3.4 s.

**Cause.** A replay counted as finished when its next tick was within four ticks of the live replica's. A replica that is loading has a next
tick too.

**Fix.** A replay is finished only once it has stepped the requested tick, or has reached the removal of a retired replica.

**Cost.** None.

**Test.** `WorkerTest.keepsAReplayWhoseStateLoadsSlowly`.
