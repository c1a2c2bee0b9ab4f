# Bug 150: a revert keeps a replaced input

Found by a model that tested the fix of bug 129. An input was replaced twice, and another appended. Reverting both replacements left the first in place.

**Cause.** The search for overwritten edits treated a list of inputs as one field, so the appending change seemed to edit every slot.

**Fix.** It merges lists slot by slot. This costs nothing.

**Test.** `RevertTest.restoresAnInputWhoseLaterReplacementIsReverted`.
