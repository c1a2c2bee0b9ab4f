# Bug 191: two replicas were never compared

**Found by** a model that tested the core. The only consumer of a stateless component ran beside one of its two replicas. After a flipped bit there,
551 of 552 commands were wrong, and `status` listed no problem.

**Cause.** A consumer unsubscribed from the other replica while its local one delivered. Equal snapshots showed no difference either.

**Fix.** It stays subscribed to replicas that do not vote.

**Cost.** One more copy of each such output crosses the network.

**Test.** `DeliveredResultTest.twoReplicasAreComparedByASingleConsumerBesideOneOfThem`.
