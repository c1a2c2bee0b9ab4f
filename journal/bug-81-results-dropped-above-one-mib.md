# Bug 81: gateways dropped a client's results beyond 1 MiB

**Found by** a model that tested the clients. 140 of 400 cycles were late at each tick, without a fault.

**Cause.** A batch was dropped if the queue exceeded 1 MiB, but the queue is written only at the end of a turn.

**Fix.** A client counts as slow only if its queue is still long at the first result of a newer tick. The limit of 8 MiB per connection remains.

**Test.** `SubstationServerTest.dropsResultsOnlyIfThoseOfAnEarlierTickFillTheQueue`.
