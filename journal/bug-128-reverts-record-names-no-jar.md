# Bug 128: a revert's record names no JAR

Found by a model that tested the operator's tools. A revert that put a JAR back had no hash in the audit record.

**Cause.** Hashes came from the request, and a revert's has no network.

**Fix.** An applied revert takes them from its edits.

**Test.** `RevertTest.recordsTheJarThatItPutsBack`.
