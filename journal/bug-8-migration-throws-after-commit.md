# Bug 8: a migration that throws after the commit

Found by reading the documents, and reproduced by two models that tested the workers and client histories. The component failed, its backup
could not be restored, and the next `apply` deleted its state without `--yes`.

**Cause.** The component keeps its state in the old format. The managers planned with the declared format, and a worker refused any saved
state of another format.

**Fix.** Workers report such a format, and plans use it. A restore accepts the state as it was, so a corrected version can migrate it. **The
failing steps remain.** The rejected record can be written in the last old tick, when the gateways have already sealed the activation for
every region of the change. Running the old version on would mix versions within a cycle, and skipping the record would lose state. Deciding
the activation after that tick's step would stall every cycle of the change for a round of agreement. `--auto-revert` shortens the failure.

**Cost.** One comparison of layouts per replica and report. A plan that is made while no replica has loaded the state still uses the
declared format.

**Test.** `FailingComponentTest`, in which `keepsCommandingWhenAMigrationFailsAfterTheCommit` is expected to fail.
