# Bug 180: a client with many long names never connected

**Found by** a model that tested the clients. 16,384 names of 130 characters got every `Locate` rejected.

**Cause.** The client put all names into one frame of at most 2 MiB, also in `Attach` and `ReadCycles`.

**Fix.** It splits all three. The parts of an `Attach` have a negative generation, which no client used, so the protocol keeps its version. A
larger frame was rejected, because its limit is a promise.

**Test.** `DeliveryTest.servesTheMostSubstationsWithTheLongestNames`.
