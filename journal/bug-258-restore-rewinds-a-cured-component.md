# Bug 258: a restoring revert rewinds a cured component

Found by a model that tested the operator's tools. A partial revert ([bug 8](bug-8-migration-throws-after-commit.md)) had returned one component to its old version.
The operator undid the rest with `revert --restore-state`, as the documents advise. That also discarded what the cured component had computed since. Likewise, a component that later changes
had removed and added again got the state of the removed one.

**Cause.** The revert restored every component of the restore point, whether or not it still had an edit to undo.

**Fix.** While it has edits to undo, it omits the components that a partial revert has undone, and those that were added again.

**Cost.** Restoring those too takes a second `revert --restore-state`, which restores all components of the change. A component that a later change has only edited is
still restored, as documented. If that change migrated it, the revert is rolled back on its format.

**Tests.** `FailingComponentTest.restoringRevertKeepsTheStateOfAComponentThatAPartialRevertHasCured` and `restoringRevertKeepsTheStateOfAComponentThatWasRemovedAndAddedAgain`.
