# Bug 258: a restoring revert rewinds a cured component

A model that read the code suspected it, and a test confirmed it. A partial revert ([bug 8](bug-8-migration-throws-after-commit.md)) had returned one component to its old version.
The operator undid the rest with `revert --restore-state`, as the documents advise. That also discarded what the cured component had computed since.

**Cause.** The revert restored every component of the restore point, whether or not it still had an edit to undo.

**Fix.** While it has edits to undo, it omits the components that a partial revert has undone. They are independent of the others.

**Cost.** Restoring those too takes a second `revert --restore-state`, which restores all components of the change.

**Test.** `FailingComponentTest.restoringRevertKeepsTheStateOfAComponentThatAPartialRevertHasCured`.
