# Bug 217: results were dropped between the parts of an attach

**Found by** a model that read the fix of bug 180, which caused it. It concerns a client whose substations' names exceed 2 MB.

**Cause.** The first part replaced the session. Until the others had arrived, the gateway sent no results for their substations. A gateway of an earlier release ignored
those parts for good, and the client reported no cause.

**Fix.** Each part names its index and the count. The gateway keeps the session until it has them all. The client reports a gateway that does not confirm them.

A client with a single part, as any Python client, works with a gateway of `3c718a5`. That gateway ignores the request for hashes, and the client then compares the CRC-32.

**Test.** `SubstationServerTest.sessionKeepsItsBindingsUntilTheLastPartOfAnAttach` and `DeliveryTest.clientReportsAGatewayThatIgnoresThePartsOfAnAttach`.
