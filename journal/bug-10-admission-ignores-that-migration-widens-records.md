# Bug 10: admission ignores that a migration widens records

Found by a model that tested workers. A migration from 8 to 488 MiB was admitted on a worker with 64 MiB.

**Cause.** The new state was counted as the greater of its initial size and the old state's size.

**Fix.** Workers report the record counts of tables that have grown, and the inspecting worker sizes the new state from the migration plan.
Growth after admission is still not counted: counting each table at its maximum, or stopping it at `memory_mib`, would end networks that run today. The default is 1 GiB on any machine, and a refused growth loses inputs.
But the kernel would kill the workers of a table that fills the machine. `GrowthGuard` reads the available memory after each 8 MiB that a table of 64 MiB or more grows.
Below 192 MiB it treats the step as a failure of the machine, and a resolution fails that component alone.

The first guard judged each step anew. The recomputation then found free memory and passed, and disputes repeated until memory ran out. So a refusal
now repeats at the same tick, and a dispute names the crash that ends the quorum, not the earliest. Memory then still ran out in the recomputation, while
the discarded state was retained. So a discarded snapshot is no longer written, and a table that grows again waits up to 10 s for memory.

**Not covered.** Control groups of version 1, records that are written long after their growth, and loading a state, which is not checked. Only an emulated
`/proc/meminfo` was tested.

**Cost.** Node protocol 3.

**Tests.** `GrowthGuardTest`, `CrashDisputeTest`, `CheckpointStoreTest`, and `MigrationAdmissionTest`, in which `stopsGrowthAtTheMemoryOfAWorker` is expected to fail.

In two runs of three workers that shared 1.5 GiB, the component was failed and no worker stopped. Another region missed 0 of 1,392 cycles in one, and 89 of 1,399
in the other, beside a build on the same cores.
