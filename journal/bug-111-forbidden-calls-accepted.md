# Bug 111: the loader accepted some forms of forbidden calls

**Found by** a model that tested the guards. Parallel streams, system properties and printing reached a worker.

**Cause.** The lists lacked `Integer.getInteger` and its relatives, `printStackTrace(PrintStream)`, the fields of `System`, the bulk operations of
`ConcurrentHashMap` and `StreamSupport`.

**Fix.** They are refused, as is `Gatherers.mapConcurrent`. A stream whose parallel flag is not a constant is made sequential.

**Cost.** A running component with such a call keeps running (bug 145), but must be corrected before its next change or a restore.

**Test.** `InstrumentationTest.refusesReachableForbiddenCall`.
