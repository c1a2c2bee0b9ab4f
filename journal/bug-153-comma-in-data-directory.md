# Bug 153: a comma in a manager's data directory gave a misleading error

**Found by** a model that ran the rig. The manager exited with "Storage directory not found".

**Cause.** Ratis keeps its directories in one comma-separated property, without an escape.

**Fix.** The manager refuses such a path, and names the comma.

**Test.** `StorageDirectoryTest`.
