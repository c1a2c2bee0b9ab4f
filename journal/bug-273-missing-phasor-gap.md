# Bug 273: an under-voltage timer survived one missing tick too many

**Found by** a model that tested the clients. One phasor was low and then missing for good. At its third missing tick, with `max_gap_ticks: 2`, another was low for one tick, and the breaker opened.

**Cause.** For the latest pickups, the present tick did not count as missing, although their measurement still was.

**Fix.** It counts for every pickup that names its phasor. The state of an earlier release names none, and keeps its rule.

**Cost.** In this case the stage trips a whole delay after the second phasor picks up. An upgrade that replays such ticks can compute other commands (bug 267).

**Test.** `ProtectionTest.missingPhasorIsUnknownAndOnlyANormalValueEndsAPickup`.
