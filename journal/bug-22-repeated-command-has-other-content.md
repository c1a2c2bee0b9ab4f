# Bug 22: a repeated command has other content

Known from the journal for `set`; a model that tested changes found it for rollouts. Repeating `set --id` or `rollout start --id` failed
with "needs another id".

**Cause.** The compared hash was that of the edits against the running network, which the first run changes.

**Fix.** A request also has a source hash of what the user supplied, and a repeated command is recognized before it plans. The options that
affect a change are now compared too.

**Cost.** Repeating an id with other options, such as without `--hold`, is now an error.

**Still open:** an earlier release stored no source hash, so repeating one of its rollouts or `set` commands after the upgrade fails as it did before. Nothing is applied twice.
The hash cannot be computed afterwards, because the managers never had the source. `RolloutTest.acceptsTheRepetitionOfARolloutWithoutASourceHash` is expected to fail.

**Test.** `OperatorCommandsTest.repeatedCommandsFollowTheirFirstSubmission` and `repeatedIdWithOtherOptionsIsRefused`.
