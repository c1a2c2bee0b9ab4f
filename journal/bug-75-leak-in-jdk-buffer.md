# Bug 75: a leak inside a JDK buffer was never noticed

**Found by** a model that tested the workers. Appending to a `ByteArrayOutputStream` in a field stopped all three workers.

**Cause.** The leak check was due only after charged allocation, and a buffer's growth is not charged.

**Fix.** Growth by `write` and `append` counts towards the next leak check, and towards the heap check of a rehearsal. Charging it to the budget would
have failed steps that run today.

A first version counted the work of every JDK call. A model that tested it found that `Math.hypot` then caused checks of a large constant map, which
made a quarter of the cycles late.

A model that tested the workers then leaked lists that `Stream.toList` creates. Each element of a stream of objects now counts towards the next check too.

**Test.** `DeterminismTest.releasesALeakInsideAJdkBuffer`, and `InstrumentationTest.arithmeticCountsAsNoAllocation`.
