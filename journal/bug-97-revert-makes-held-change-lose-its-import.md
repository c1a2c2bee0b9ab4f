# Bug 97: a revert makes a held change lose its import

Found by two models that tested changes and operations. A held change whose import was deleted ended as refused after a revert, even a
refused one in another region.

**Cause.** A revert without stored edits locked the whole cluster and overtook everything. An overtaken change resolves its import again.

**Fix.** A revert of a change that is not applied or committed locks nothing. A deleted import is no longer listed, but stays stored while
an unfinished change names it.

**Cost.** Until then it counts towards the limit of 16 imports.

**Test.** `OvertakingTest.revertOfACancelledChangeOvertakesNothing` and `OperatorCommandsTest.overtakenChangeKeepsItsDeletedImport`.
