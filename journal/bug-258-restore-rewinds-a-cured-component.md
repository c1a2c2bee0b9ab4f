# Bug 258: a restoring revert rewinds a cured component

Found by a model that tested the operator's tools. A partial revert ([bug 8](bug-8-migration-throws-after-commit.md)) had returned one component to its old version.
The operator undid the rest with `revert --restore-state`, as the documents advise. That also discarded what the cured component had computed since. Likewise, a component that later changes
had removed and added again got the state of the removed one.

**Cause.** The revert restored every component of the restore point, whether or not it still had an edit to undo.

**Fix.** While it has edits to undo, it omits the components that a partial revert has undone, and those that were added again.

**Failed attempt.** The first fix required that an ordinary later change had removed the component. A model that tested it removed it in the reverted change itself, and by a revert.

**Cost.** Restoring those too takes a second `revert --restore-state`, which restores all components of the change. A component that a later change has only edited is
still restored, as documented.

**Still open:** the revert is rolled back on the state format if a later change has migrated one of its components, or if it undoes the automatic revert of a failed migration, whose restore point holds the unmigrated state.
In the second case, the state of a component that the automatic revert removed cannot be brought back. A saved state is never migrated, and omitting the component would silently keep a state that the operator asked to replace.
Both tests of `RestoredFormatTest` are expected to fail.

**Tests.** `FailingComponentTest.restoringRevertKeepsTheStateOfAComponentThatAPartialRevertHasCured`, `restoringRevertKeepsTheStateOfAComponentThatWasRemovedAndAddedAgain` and `restoringRevertKeepsTheStateOfAComponentThatItsChangeRemovedAndAnotherAdded`.
