# Bug 75: a leak inside a JDK buffer was never noticed

**Found by** a model that tested the workers. Appending to a `ByteArrayOutputStream` in a field stopped all three workers.

**Cause.** The leak check was due only after charged allocation, and a buffer's growth is not charged.

**Fix.** The charged work of every JDK call also counts towards the next check. Charging the growth instead would have failed steps that run today.

**Test.** `DeterminismTest.releasesALeakInsideAJdkBuffer`.
