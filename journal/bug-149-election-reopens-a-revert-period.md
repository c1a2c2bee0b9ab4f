# Bug 149: an election reopens an automatic revert period

Found by a model that tested the fix of bug 131. After a substation was renamed and the manager restarted, a change was reverted long after its period.

**Cause.** With none of the change's groups left, a new leader logged all time since the activation as an outage.

**Fix.** It starts from the newest cut of any group. This costs nothing.

**Test.** `AutomaticRevertTest.electionDoesNotReopenThePeriodAfterASubstationIsRenamed`.
