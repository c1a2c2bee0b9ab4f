# Bug 52: a revert is partial

Found by a model that tested changes and reverts. A revert was applied, but kept a deadline and a `command_from`, because a later change had
edited other fields of the timing and the substation.

**Cause.** Both were compared as a whole.

**Fix.** They are reverted field by field, like components. An added substation is removed even if it was edited since.

**Cost.** See bug 51 for stored logs.

**Test.** `NetworkDiffTest.revertsTimingAndSubstationsFieldByField`.
