# Bug 122: changes without edits displaced restore points

Found by a model that tested the operator's tools. Four applications of the exported network deleted the only copy of a removed component's
state.

**Cause.** A restore point without images counted towards the limit of four.

**Fix.** Those are counted apart.

**Cost.** None.

**Test.** `SavedStateTest.keepsARestorePointThroughChangesThatSaveNothing`.
