# Bug 135: a freeze misses a blocked change

Found by a model that tested the operator's tools, from a lead of an earlier one. A change that was queued behind a held revert survived a
freeze.

**Cause.** Only a change's driver checks the freeze, and a blocked change had none.

**Fix.** A frozen change gets a driver, which refuses it.

**Test.** `OperatorControlTest.freezeRefusesAChangeBehindAnUnfinishedRevert`.
