# Bug 96: commands exit 0 without effect

Found by two models that tested changes and error reports. `apply`, `set` and `revert` exited 0 for a change that `second_approver` only
held. On a full disk, `history --json` exited 0 and `state export` 3.

**Cause.** Every held change counted as a success, `PrintWriter` hides write errors, and every `IOException` counted as a missing leader.

**Fix.** A held change is a success only with `--hold`. Every command checks standard output at its end. Only `NoAnswerException` gives exit
code 3; other I/O errors give 1.

**Cost.** A script that submits for a second approver must pass `--hold` to get exit code 0.

**Test.** `OperatorCommandsTest.changeThatOnlyTheSafeguardHoldsIsNoSuccess` and `MainTest`.
