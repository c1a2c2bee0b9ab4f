# Bug 254: The index of many small seal records exhausts a gateway's heap

A model that read the seal log suspected that a large one may not open. While no cut completes, as without a manager majority, a gateway keeps every record.
With small inputs, its heap ran out long before the log's 16 GiB did, and much earlier at a restart than while it ran. A real gateway with a heap of 192 MiB could not restart after 1.37 million records; with the fix it did.

**Cause.** The replay of the log built several objects per record, about 150 bytes, against 20 to 40 in the running index. Nothing limited the count of records.

**Fix.** `StoredRecords` holds 12 bytes per tick during the replay. `LogSpace` also counts the log as full at one record per 128 bytes of the maximum heap.

**Cost.** A gateway refuses inputs at about half the count at which it would have crashed: 33 million records with a heap of 4 GiB.

**Tests.** `StoredGroupTest` and `GroupSealerTest.refusesInputsAtTheRecordLimitUntilACut`.
