# Bug 212: a migration copies large constants twice per component

**Found by** a model that tested the fix of bug 58, which caused it. 40 components had static scratch space and a constant of 16 MiB. With a heap
limit of 600 MiB, a change with a converter made both workers exit. `3c718a5` applies it.

**Cause.** Each migration had two copies of such classes until the activation, and a shadow run or replay had one for each member.

**Fix.** All migrations of a type share two copies. Each has its converters in both, and a batch of records acquires the one that is free, so the event loop
neither waits nor plans. Shadow runs and replays share one further copy, for which their calls wait. These copies are unloaded with their last user.

**Cost.** The shadow steps of such a type use one core per worker. A converter cannot rely on what `planMigration` wrote into a static field.

**Test.** In `ScratchIsolationTest`, `migrationsShareAFewCopies`, `conversionPlansNothingWhileAnotherThreadConverts` and `concurrentShadowStepsShareOneCopyButNoScratchSpace`.
