# Bug 115: a revert escapes the audit record and a safeguard

Found by a model that tested security. A held revert with `reset_state` looked like a plain one, and left no action. With `auto_revert` on,
a revert to a failing version stayed.

**Cause.** The status omitted what happens to state, only restoring was audited, and reverts had no period.

**Fix.** A change's `warnings` name the state that it deletes or replaces. The audit record names the components whose state a revert
deleted. The safeguard covers operators' reverts.

**Cost.** If the version that an operator returns to also fails, that revert is reverted. Automatic reverts are not watched, or two
defective versions would alternate.

**Test.** `RevertTest.recordsTheDeletionOfState`, `AutomaticRevertTest.safeguardWatchesAnOperatorsRevertButNotAnAutomaticOne` and
`OperatorCommandsTest.revertShowsTheWarningsOfItsPlan`.
