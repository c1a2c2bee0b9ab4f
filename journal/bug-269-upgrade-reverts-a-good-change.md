# Bug 269: the upgrade reverts a good change

Found by a model that tested the operator's tools. Under the earlier release, a consumer was failing before a watched change of its producer. After an upgrade within
that period, the managers reverted the change.

**Cause.** The fix of [bug 146](bug-146-producer-edit-fails-its-consumer.md) watches consumers, unless the log or the workers know that one failed before the change.
An earlier release logged no such names, and restarted workers know only the failures since the cut.

**Fix.** A change that an earlier release applied watches only the components that it defined, as it did in that release.

**Cost.** A consumer's failure reverts no such change.

**Test.** `AutomaticRevertTest.watchOfAnEarlierReleaseBlamesNoProducerForAnOldFailure`.
