# Bug 245: a consumer never learns that outputs have expired

**Found by** the simulator, with seed 134079. After all workers had crashed shortly after a change, a region stopped for good, with every node up.

**Cause.** A publisher calls a tick expired only if one of its logs starts later. Replicas that step together share a log, which closes once the first of them has moved on, or any of them gives up its state.
Another of them waited for a slower consumer, with which it shared its next fragment, so it opened no new log. The consumer heard "not yet" forever, and requested no replay. The code of `3c718a5` closes logs in the same way.

**Fix.** At each timeout check, a replica that has no log up to its next tick opens an empty one there, as it already did after a copy or its removal.

**Cost.** A look at each replica's logs, five times a second.

**Test.** `SplitFragmentTest.replaysAWaitingProducerWhoseLogHasExpiredWithAnotherReplica`.
