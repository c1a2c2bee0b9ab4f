# Bug 79: a gateway that could not start filled its disk

A model that tested the nodes' storage found it. While its port was in use, each start of a gateway left another segment of 16 MiB.

**Cause.** `WriteAheadLog.open` always preallocated a new segment, and only a running gateway releases any.

**Fix.** It reuses the first empty segment at the end of the log, and deletes the others.

**Test.** `WriteAheadLogTest.startsWithoutAnAppendAddNoSegments`.
