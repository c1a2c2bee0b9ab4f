# Bug 99: plans fill the JAR store

Found by a model that tested changes and reverts. After 17 plans of 15 MiB JARs, no new JAR could be applied.

**Cause.** An unused JAR was deleted only after 16 more submissions.

**Fix.** A full store deletes the least recently uploaded JARs that nothing names.

**Test.** `ArtifactStoreTest`.
