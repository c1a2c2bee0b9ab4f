# Bug 55: a rebuilt JAR undoes another user's edit without a question

Found by a model that tested changes and reverts. An outdated checkout, built again, replaced newer code without `--yes`.

**Cause.** Undone edits are found by SHA-256, and equal content was recognized only against the running JAR.

**Fix.** A preview without a base also compares the content with the JARs that revertible changes replaced.

**Cost.** Such a change runs the earlier JAR of equal content, whose hash the audit record then has.

**Test.** `OperatorCommandsTest.asksBeforeARebuiltJarUndoesAnotherUsersEdit`.
