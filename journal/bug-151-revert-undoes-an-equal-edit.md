# Bug 151: a revert undoes an equal later edit

Found by a model that tested the fix of bug 129. A value was set, reverted and set again. A second revert of the first change undid the last.

**Cause.** An edit counted as overwritten only if a later change that is no revert gave its field another value.

**Fix.** Each later edit is applied in both directions, so every field that it touches counts. Resolving a revert takes three merges per later change instead of one.

**Test.** `RevertTest.secondRevertKeepsALaterEqualEdit`.
