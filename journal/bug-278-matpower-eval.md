# Bug 278: the MATPOWER reader ignored `eval`

**Found by** a model that read the estimator. A case with `eval('mpc.branch(1,3)=0.1')` was accepted, and estimated with the unchanged branch.

**Cause.** The `=` in the string made the statement look like an assignment to an unrelated variable.

**Fix.** A statement that calls `eval`, `evalc`, `evalin` or `feval`, also through `builtin`, is refused with its line.

**Failed attempt.** The first fix missed `evalin` and `builtin`, and also searched strings, so it refused a bus named `Grand-eval (HV)`.

**Cost.** A harmless call is refused too.

**Test.** `MatpowerCaseTest.refusesWithTheLine` and `readsTheGridThatMatpowerReads`.
