# Bug 66: a restoring revert crashes every leader

Found by a model that tested changes and reverts. `revert --restore-state` ran beside a held change of its region. After `commit`, each
leader stopped with a `NullPointerException`, also after a restart.

**Cause.** The revert's scope came from the reverted edits, and a change that only imports state has none. The held plan then had a lower
epoch than its groups, and named a removed stream.

**Fix.** The scope includes the components of the restore point, and a plan that shares a group with another transition is refused. In a
cluster that was hit, the leader logs `Requeue` for the superseded transition, which no gateway can activate, and plans it again with its
commit. An exception while an uncommitted change is planned or driven ends that change.

**Cost.** Log format 3. Changing the scope of logged reverts would make a replay differ from what ran, so those keep theirs.

**Test.** `RestoringRevertTest` and `RequestValidationTest.exceptionDuringPlanningRefusesOnlyThatChange`.
