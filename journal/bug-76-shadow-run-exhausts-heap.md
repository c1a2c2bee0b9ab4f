# Bug 76: a shadow run that exhausted the heap stopped the workers

**Found by** a model that tested changes. A held version that allocated 120 MiB stopped three workers with small heaps, one after another.

**Cause.** Nodes exit on an `OutOfMemoryError` of the JVM, before any handler sees it.

**Fix.** `HeapGuard` checks the free heap before each MiB that a shadow run, rehearsal or inspection allocates, and throws the error itself.

**Cost.** One full collection before an allocation is refused.

**Test.** `HeapGuardTest`.
