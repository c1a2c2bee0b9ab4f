# Bug 251: the rig's relay drops the data of a client that closes at once

**Found by** a run of the tests. `RelayTest.partitionHoldsBackDataAndCloseUntilHealed` failed once.

**Cause.** The relay added its handler only after it had connected to the server. When a client closes, Netty reads its remaining data even without
`AUTO_READ`, and dropped it.

**Fix.** The handler is added first, and holds the data until the server is connected.

**Test.** `RelayTest.forwardsTheDataOfAClientThatClosesBeforeTheServerIsConnected`.
