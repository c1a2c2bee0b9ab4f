# Bug 54: an overtaken change is applied with other edits

Found by a model that tested changes and reverts. A held `set` of 16 set 8, a `set` of a removed component was applied without effect, and
`--base-epoch` accepted a later epoch.

**Cause.** All edits of the reverted change were undone in the overtaken request, also those that the revert itself left alone. Its base
epoch was advanced on purpose.

**Fix.** `OvertakenRequests` removes only what the revert undid, and never gives a field a value that was not requested. An edit of a
removed entry stays and conflicts. The base epoch stays.

**Cost.** An overtaken change with `--base-epoch` must be submitted again.

**Test.** `OvertakingTest`.
