# Bug 145: an unloadable version stalls its region

Found by a model that tested an upgrade. The loader refused a JAR that the release had applied. `status` gave no cause, and neither a corrected
JAR nor a removal ended the stall.

**Cause.** Workers reported failed loads only of changes in preparation. The ticks between the cut and any later activation need the old code.

**Fix.** Workers report such revisions, and `status` shows `load_failed`. Once every host reports one and a change has replaced or removed it, a
resolution fails its remaining steps, which a placeholder instance runs. Failing them at once was rejected: until an operator decides, a
restart without the cause still recovers every step.

**Cost.** The successor continues from the state at the cut. Before a component's first cut there is no state to pass on, so it must be removed instead.

**Test.** `FailingComponentTest.reportsUnloadableCodeAndResumesAfterAChange`.
