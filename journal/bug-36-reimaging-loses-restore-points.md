# Bug 36: re-imaging workers in turn lost restore points

Found by a model that tested the operator's tools. `safe-to-stop` approved the worker with the only copy.

**Cause.** Health knew only running components. Nor did anything replace a lost or drained holder.

**Fix.** `SavedStateHealth` refuses the last holder, and lists a holder without its copy as `saved_state_missing`. Removed components count
until a cut retires them. `SavedStatePlanner` adds holders in place of lost and drained ones.

**Cost.** A replaced holder keeps its copy until the saved state expires.

**Test.** `RestorePointDurabilityTest.refusesToStopItsLastHolder` and `copiesItOffDrainedWorkers`.
