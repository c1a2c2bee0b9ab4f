# Bug 243: a dispatcher ignores a reset if it had no step in between

**Found by** a model that tested the clients. While the sensor was silent, one change lowered `reset_count` and the next raised it again. The open command stayed latched.

**Cause.** The dispatcher compares the counts in its steps, and has none while all its inputs are absent.

**Fix.** None was tried. Stepping without inputs by default would change the commands that an earlier release has delivered. The breaker stays open, and a further increase resets it.

**Test.** `ProtectionTest.increaseOfResetCountWithoutAStepSinceTheDecreaseClearsTheLatch` is expected to fail.
