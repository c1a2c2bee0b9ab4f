# Bug 45: a lost state came back as a healthy initial state

Found by a model that tested the operator's tools. Both commands exited with 0, and the component sent commands from its initial state.

**Cause.** The cut of a failed component holds a placeholder, and the backup did not record the failure.

**Fix.** The manifest lists the failed components, and the restore keeps them failed. Both commands name them.

**Cost.** None. A backup of an earlier release lacks the list.

**Test.** `FailingComponentTest.restoresResolutionsAndSafeguardsWithTheNetwork`.
