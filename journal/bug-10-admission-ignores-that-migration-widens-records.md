# Bug 10: admission ignores that a migration widens records

Found by a model that tested workers. A migration from 8 to 488 MiB was admitted on a worker with 64 MiB.

**Cause.** The new state was counted as the greater of its initial size and the old state's size.

**Fix.** Workers report the record counts of tables that have grown, and the inspecting worker sizes the new state from the migration plan.
Growth after admission is still not counted, as documented: counting each table at its maximum would refuse networks that run today.

**Cost.** Node protocol 3.

**Test.** `MigrationAdmissionTest`.
