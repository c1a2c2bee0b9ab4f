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

**Upgrades** from `3faf640` and `3c718a5`, which have no [semantics version](semantics-versions.md). If such a release had delivered such a step after its last checkpoint, the replay undid its writes.
A worker cannot tell that step from one that must now fail, because seal records do not name the release that ran them. Refusing every JAR with an input after its cut was rejected, because nearly all replay exactly.
But only a JAR whose classes name `DerivedCache` can be affected, and those releases kept their JARs in the managers' log. So `ReplayCheck` now refuses exactly those, as it does for [bug 267](bug-267-upgrade-replays-changed-built-in-types.md) (`ReplayCheckTest`).
