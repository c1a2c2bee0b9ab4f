# Bug 81: gateways dropped a client's results beyond 1 MiB

**Found by** a model that tested the clients. 140 of 400 cycles were late at each tick, without a fault.

**Cause.** A batch was dropped if the queue exceeded 1 MiB, but the queue is written only at the end of a turn.

**Fix.** A client counts as slow only if its queue is still long at the first result of a newer tick. That first fix left the connection's limit of
8 MiB. Now what does not fit waits in `DeferredResults`, and is sent as the client reads. It is dropped after about a second without progress, so a client that does
not read still gets at most 8 MiB.

**Cost.** Up to 64 MiB per gateway. Commands beyond that are late.

**Test.** `SubstationServerTest.dropsResultsOnlyIfThoseOfAnEarlierTickFillTheQueue` and `sendsALargeTickAsTheClientReadsAndDropsItOtherwise`.
