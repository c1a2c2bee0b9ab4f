# Bug 235: a loop over cache misses escapes the budget

**Found by** a model that tested the clients. A step that called `DerivedCache.get` with alternating keys ran for minutes. Its region stalled, and a
corrected version timed out in its preparation.

**Cause.** Each miss had a whole budget of its own, so that replicas with a cold cache fail no step that others pass.

**Fix.** Only a call's first read of a cache depends on the replica's history. Any further key is derived again, and its iterations are charged to the
caller. Such a derivation shares the caller's record of reads, so its cost is equal on all replicas.

**Failed attempt.** At first it used no cached value of another cache. A model that tested the fix showed that an expensive value under a constant key was then derived for each key, which
failed steps that `3c718a5` had delivered.

**Cost.** A step whose further keys together exceed its budget now fails. A step that reads a cache allocates a small map.

**Test.** `InstanceTest.chargesRepeatedCacheMissesWhateverTheCachesHold` and `furtherKeysOfAStepDeriveNoOtherCacheWhoseKeyStays`.

**Open** for upgrades from `3faf640` and `3c718a5`; later ones have [semantics versions](semantics-versions.md). If such a release delivered such a step after its last checkpoint, the replay after the upgrade undoes its writes. `BudgetChangeTest.keepsAStepThatTheEarlierReleaseDelivered`
simulates the higher charge, and is expected to fail.

A worker cannot avoid that with only what the earlier release has stored. The delivered step and one that must now fail have the same code, state and inputs, and differ only in the release that first ran
them. Seal records do not name it, and its workers recorded no outputs. The gateways' results show that a command failed, but not which component did, and nothing about a component without a command.
Keeping the old charge for all ticks would keep this bug. [Bug 267](bug-267-upgrade-replays-changed-built-in-types.md) refuses such an upgrade only for built-in protection, because nearly every JAR replays exactly.
