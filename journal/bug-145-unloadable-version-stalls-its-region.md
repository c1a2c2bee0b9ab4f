# Bug 145: an unloadable version stalls its region

Found by a model that tested an upgrade. The loader refused a JAR that the release had applied. `status` gave no cause, and neither a corrected
JAR nor a removal ended the stall.

**Cause.** Workers reported failed loads only of changes in preparation. The ticks between the cut and any later activation need the old code.

**Fix.** Workers report such revisions, and `status` shows `load_failed`. Once every host reports one and a change has replaced or removed it, a
resolution fails its remaining steps, which a placeholder instance runs. Failing them at once was rejected: until an operator decides, a
restart without the cause still recovers every step.

Before a component's first cut there is no state to pass on, so its replacement never became prepared. That is now planned as a reset.

**Cost.** The successor continues from the state at the cut, and so lacks the inputs since. Only the old code can compute that state.

**Test.** `FailingComponentTest.reportsUnloadableCodeAndResumesAfterAChange`. `successorOfUnloadableCodeKeepsTheDeliveredTicks` is expected to fail.
