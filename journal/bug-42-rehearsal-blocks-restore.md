# Bug 42: one rehearsal made a whole backup unrestorable

Found by two models, which tested the workers and the operator's tools. `restore` was rolled back because one component threw on its sample
input.

**Cause.** A new cluster has no live inputs, so the saved state was rehearsed on samples that need not fit it.

**Fix.** An administrator announces the restore to the managers (`RestoreRequest`), and that first change is not rehearsed. Tolerating only
exceptions would have left components that hang or diverge as obstacles.

**Cost.** A machine that is too slow for a `wcet_us` shows in `status` after the restore, and no longer refuses it.

**Test.** `FailingComponentTest.restoresAStateThatAFailedMigrationLeft`.
