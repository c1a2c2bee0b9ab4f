# Bug 274: deferred late reports exceeded the gateways' rate limit

**Found by** a model that tested the fix of bug 241. After an outage of 4,000 cycles, gateways rejected a Python client's requests for some seconds, and sometimes its inputs.

**Cause.** The client reports 100 cycles with each status, 24 times a second with three gateways. A gateway charged each reported cycle like an input, although the protocol documented one unit for the message.

**Fix.** A report costs one unit, plus one for each 64 cycles. That covers both clients. Smaller batches in the clients would not: the largest inputs left 200 units a second.
A report for an unknown session is buffered, and still costs one unit for each cycle, which bounds the buffer.
At 100 Hz, reading the results of an outage took those 200 units, so any report exceeded the limit. An input now costs one unit for each 8 KiB instead of 4 KiB.

**Cost.** A client can make a gateway count more late cycles per second. It can also send twice as many input bytes before it is limited.

**Tests.** `SubstationServerTest.admitsInputsBesideABacklogOfLateReports`, `admitsTheLargestInputsAt100HzBesideLateReportsAndQueries` and `limitsTheBufferedReportsOfAnUnknownSession`.
