# Bug 10: admission ignores that a migration widens records

Found by a model that tested workers. A migration from 8 to 488 MiB was admitted on a worker with 64 MiB.

**Cause.** The new state was counted as the greater of its initial size and the old state's size.

**Fix.** Workers report the record counts of tables that have grown, and the inspecting worker sizes the new state from the migration plan.
Growth after admission is still not counted: counting each table at its maximum, or stopping it at `memory_mib`, would end networks that run today.
But the kernel would kill the workers of a table that fills the machine. `GrowthGuard` reads the available memory after each 8 MiB of growth, and below
192 MiB treats the step as a failure of the machine. A resolution then fails that component alone. It knows version 2 of control groups only, and
misses records that are written long after their growth.

**Cost.** Node protocol 3.

**Tests.** `GrowthGuardTest`, and `MigrationAdmissionTest`, in which `stopsGrowthAtTheMemoryOfAWorker` is expected to fail.
