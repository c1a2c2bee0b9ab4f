# Bug 212: a migration copies large constants twice per component

**Found by** a model that tested the fix of bug 58, which caused it. 40 components had static scratch space and a constant of 16 MiB. With a heap
limit of 600 MiB, a change with a converter made both workers exit. `3c718a5` applies it.

**Cause.** Each migration has two copies of such classes until the activation. By reading, shadow runs have one for each member.

**Fix.** None was tried. Converters would have to acquire a copy from a pool, as steps do. The fix of bug 58 stays, because that bug gave wrong
commands.

**Test.** `ScratchIsolationTest.migrationsShareAFewCopies` is expected to fail.
