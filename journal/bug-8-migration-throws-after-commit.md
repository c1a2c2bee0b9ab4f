# Bug 8: a migration that throws after the commit

Found by reading the documents, and reproduced by two models that tested the workers and client histories. The component failed until an operator
acted, its backup could not be restored, and the next `apply` deleted its state without `--yes`.

**Cause.** The component keeps its state in the old format. The managers planned with the declared format, and a worker refused any saved
state of another format.

**Fix.** Workers report such a format, and plans use it. A restore accepts the state as it was. The managers revert the change by themselves, whatever
its settings. **The steps until that revert still fail**, and are reported as failed. If the old version refuses the revert, an operator must act.

No design avoids them. The rejected record can be written in the last old tick, when the activation is sealed in every region of the change. The next
tick must run the new version on a state that has every accepted input, and the converter defines no such state. So any command of that tick is
wrong, in its version or its state, and only a reported failure is true. The first option below was built as a patch, and run with a counter that feeds a second changed component. The
automatic revert failed 14 cycles of that run, mixed no versions and kept the count.

| option | result |
| --- | --- |
| Zero the rejected record | No cycle failed, but the counter fell from 165 to 1 |
| Let the old version run on | Not measured: the other changed components have switched, so it mixes versions within a cycle |
| Decide the activation after the last old step | Not built: the record can stay rejected, so a committed change would roll back or never end |
| Fail the old steps that write a rejected record | Not built: it moves the failed steps before the activation. A record written before the replicas learn of the commit remains |
| Let the new version overwrite a rejected record | Not built: it saves only a step that overwrites the whole record without reading it |

**Cost.** One comparison of layouts per replica and report. A plan that is made while no replica has loaded the state still uses the
declared format.

**Test.** `FailingComponentTest.keepsCommandingWhenAMigrationFailsAfterTheCommit`. `failsNoCycleWhenAMigrationFailsAfterTheCommit` is expected to fail.

A model that tested the fix found two cases without a revert. With one of two replicas down, the other was no majority. A failed migration now counts if
a quorum reports it, and every replica that is up (`revertsAFailedMigrationWhileOneOfTwoReplicasIsDown`).

In the other case, a second component of the change has migrated, and its old version cannot migrate back, so the revert fails. The managers now revert
the failed component with only the edits that depend on it: those that affect a component or command that it affects too (`DependentEdits`). No path then mixes
versions, and no state is discarded (`revertsAFailedMigrationBesideASuccessfulOne`). It costs one field in log format 3.

If the component that refuses is on such a path, an operator must still choose (`revertsNoFailedMigrationAloneIfItsConsumerHasMigrated`). Reverting the failed one alone
would run a mix of versions that nobody has submitted, and `--restore-state` discards the other's newer state.

A model that tested the partial revert found that an earlier watched change of the component was reverted beside it. No other change is blamed now while the
migration can still be reverted (`partialRevertLeavesAnEarlierWatchedChangeAlone`).
