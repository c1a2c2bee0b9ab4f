# Bug 143: a lost state is exported and restored

Found by a model that tested the fixes of saved states. One cut after a component had lost its state, `state export` wrote the initial state,
and `revert --restore-state` started from it.

**Cause.** The only record of the loss was a flag that the next cut clears.

**Fix.** The forced failure records that its revisions have a placeholder state. Exports refuse such a state, its restore point is discarded,
and automatic reverts do not count it as a defect. A component that was failed in a restored backup is treated likewise, because a backup
does not say why it failed.

A loss that an earlier release logged gets that mark when its entry is replayed. In a snapshot of that release, only the audit record names it, so the
snapshot is migrated from there.

**Cost.** One field in formats 3. If that audit line omits names, every failed component without a later line counts as lost.

**Tests.** `FailingComponentTest.refusesToExportALostStateAfterACut` and `keepsNoRestorePointOfALostStateAfterACut`; `FormatTwoStateLossTest`.
