# Bug 243: a dispatcher ignores a reset if it had no step in between

**Found by** a model that tested the clients. While the sensor was silent, one change lowered `reset_count` and the next raised it again. The open command stayed latched.

**Cause.** The dispatcher compares the counts in its steps, and has none while all its inputs are absent.

**Fix.** A component can declare an action that runs instead of a step that absent or failed inputs prevent. The dispatcher compares the counts there too. A worker covers a range
of empty ticks with one call, so the action must be idempotent, and its failure starts no back-off.

Stepping without inputs was rejected: it would change the commands that an earlier release has delivered, and end the skipping of empty ticks.

**Cost.** One method of `Setup`, and one table write for each skipped step of a dispatcher.

**Test.** `ProtectionTest.increaseOfResetCountWhileInputsAreAbsentClearsTheLatch`.
