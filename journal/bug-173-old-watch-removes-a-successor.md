# Bug 173: an old watched change removed a later component of the same name

A model that tested the operator's tools found it. A watched change added a component, and later ones removed it and added another. After 32
further changes, a defect of the successor made the managers revert the first change, which removed it.

**Cause.** `ChangeQueue` kept the watched change's edits, but dropped the later ones that had ended its watch.

**Fix.** Later edits of the same entries are kept as long as the watched change's.

**Cost.** They and their JARs stay in memory for that time.

**Test.** `AutomaticRevertTest.watchThatLaterEditsEndedStaysEndedAfterManyChanges`.

A model that tested this fix found that a dropped change of a consumer shifted the blame to its watched producer. The consumer's revision now shows that
change (`blamesNoProducerForAConsumerWhoseOwnChangeIsNoLongerKept`).

An earlier release may have dropped the later edits before the upgrade. The watch of a change that it applied now ends once a change whose edits are gone has created or last
revised the component (`watchOfAnEarlierReleaseRemovesNoLaterComponentOfTheSameName`).
