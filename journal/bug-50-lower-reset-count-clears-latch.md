# Bug 50: a lower reset_count cleared a latched open command

**Found by** a model that tested the clients. A revert, or a network file without `reset_count`, ended the open command.

**Cause.** The stored token was compared for equality.

**Fix.** The latch holds while the configured count is not above the stored one. It stores the lower count, so that the next increase clears it.

**Test.** `ProtectionTest.onlyAnIncreaseOfResetCountClearsTheLatch`.
