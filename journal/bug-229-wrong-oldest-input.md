# Bug 229: a gateway reports a wrong oldest input after a partition

**Found by** a model that tested the core. `status` gave the start of the partition, although the gateway had every earlier input.

**Cause.** The first tick was that of the first archived file. Records that were copied from peers are such a file, and can be newer than the seal
log's live segments.

**Fix.** It is the least first tick of all files.

**Test.** `InputArchiveTest.firstTickIsThatOfALiveSegmentThatPrecedesACopy`.
