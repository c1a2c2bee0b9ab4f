# Bug 145: an unloadable version stalls its region

Found by a model that tested an upgrade. The loader refused a JAR that the release had applied. `status` gave no cause, and neither a corrected
JAR nor a removal ended the stall. After the first fix, a replacement ended it, but lacked the inputs since the last cut.

**Cause.** The ticks between the cut and any later activation need the old code, and workers judged that code by the new release's rules. They never
repeated a failed load, and reported it only for changes in preparation.

**Fix.** The rules apply at admission. A replica, a shadow run and `replay` load admitted code without them. The calls that bug 111 added to the rules
are replaced with deterministic, sequential equivalents instead of aborting the step, which would have lost the same inputs, also in a library.
A load that has failed for another reason shows as `load_failed`, and is repeated when a change of the component is prepared.

Only if that fails on every host too does a resolution fail the version's remaining steps, which a placeholder instance runs. Before a component's first cut,
the replacement is then planned as a reset. Failing the steps at once was rejected: until an operator decides, removing the cause recovers every step.

**Not fixable.** The state after a tick is by definition the result of that tick's version. If no node has its JAR, or its constructor always fails, nothing can compute it.
Stepping those ticks with the successor was rejected: its inputs can differ, and its outputs would replace delivered ones.

**So the loss needs consent.** A warning in `plan` came first, but it let the default lose accepted inputs. A refusal at planning would be too early: the last attempt to load the code comes only with the change, and recovers every step if the cause has passed.
The check therefore precedes the commit, and rolls the change back unless it has `--allow-input-loss`. The first version missed the case in its own test, because replicas reported the successor as prepared while the old code was still loading; they now wait for that result. It asks for a quorum of failed hosts and not for all, because the commit does not wait for the last one.
An export and import instead of the option was rejected: an export needs running replicas. Before a component's first cut, the replacement is a deletion of state, which `apply` has always asked about.

**A held change bypassed the check (bug 620).** A model that reviewed the code found that the check ran only before the hold. If the old code became unloadable after that, as it can in an upgrade, an operator's `commit` lost the inputs
without consent. The loss is now a reason why a held change is not ready. It is not rolled back, because the operator is about to decide anyway, and can still remove the cause.

**Cost.** A library that reads a system property this way gets the default, where its step would have failed.

**Tests.** `AdmittedCodeTest`, and in `FailingComponentTest`, `reportsUnloadableCodeAndResumesAfterAChange` and `successorOfUnloadableCodeKeepsTheDeliveredTicks`.
`rollsBackASuccessorThatWouldLackDeliveredTicks` replaced an expected failure that demanded the impossible: it now shows the rollback, and that the ticks survive it.
