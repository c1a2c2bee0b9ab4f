# Bug 152: a failed automatic revert blocks the next

Found by a model that tested the fix of bug 85. Two watched changes edited a component, and the first was defective. The revert of the second
kept the defect, so its rehearsal failed, and the first was never reverted.

**Cause.** Only the newest watching change was ever tried.

**Fix.** A change whose revert was refused, or rolled back three times, is skipped.

**Cost.** The defect lasts for those three attempts.

**Test.** `AutomaticRevertTest.revertsTheEarlierChangeIfTheRevertOfALaterOneFails`.
