# Bug 248: a relay state from a cluster with a higher rate never trips

**Found by** a model that tested the operator's tools. A picked-up `under-voltage` stage was exported at 25 Hz and imported at 20 Hz. It stayed picked
up for as long as the sag lasted.

**Cause.** Its pickup tick was 14 years in the future, and the negative gap counted as short.

**Fix.** A timer whose last tick is not in the past starts again.

**Test.** `ProtectionTest.restartsATimerWhoseTicksAreInTheFuture`.
