# Bug 208: an earlier release's restore point of a lost state is restored

Found by a model that tested upgrades. Under an earlier release, a component lost its state, a change replaced it, and a cut followed. After the
upgrade, `revert --restore-state` succeeded, and the component started from its initial state.

**Cause.** The cut drops the failure, and with it the mark of bug 143. The managers then confirmed the digest of the placeholder's copies.

**Fix.** A replayed cut discards each unconfirmed restore point whose revision it drops with that mark. The migration of a snapshot discards an image if the
audit record has a loss of its component between the start of the replaced version and the change. A component that has already started from such an image keeps it.

**Cost.** The migration also discards a valid image if the loss's audit line omits names, or if an older loss exists and the history no longer has the
replaced version (8 days). It cannot recognize a loss between the change and the next cut, because a snapshot does not have the time of that cut.

**Tests.** `FormatTwoStateLossTest.replayedCutDiscardsOnlyTheRestorePointOfALostState` and `snapshotDiscardsOnlyTheRestorePointThatFollowsTheLoss`.
