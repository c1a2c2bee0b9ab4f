# Bug 240: the late reports after a pause disconnected the client

**Found by** a model that tested the clients. After a pause of 5,000 ticks, one `ReportLate` exceeded 4,096 bytes. Every gateway closed the connection, and counted 22 missed cycles.

**Cause.** The Java client reported a whole backlog in one turn.

**Fix.** Reports are deferred, and at most 200 are sent with each status of a gateway.

**Cost.** Such a backlog is counted over several seconds. The inputs of a backlog are still sent at once, so the gateways' rate limits apply to them.

**Test.** `DeliveryTest.reportsABacklogOfLateCyclesInSmallRequests`.
