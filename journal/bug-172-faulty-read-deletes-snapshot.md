# Bug 172: one faulty read deletes a good snapshot

Suspected by a model that read the code, and shown on a simulated disk. One read with a flipped bit deleted a snapshot, or a whole checkpoint file.

**Cause.** The first failed checksum decided. A failed read of a snapshot that had been replaced meanwhile also deleted its replacement.

**Fix.** A failed block or index is read once more, from a newly opened file. Only the file that failed is revoked. An I/O error still stops the worker, and deletes nothing.

**Test.** `CheckpointStoreTest`.

Two other suspicions were wrong. An image that no holder has does not block the repair of others (`SnapshotRepairTest`), and 64 concurrent exports
complete (`WrongSavedStateTest`).
