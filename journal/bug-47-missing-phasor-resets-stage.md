# Bug 47: one lost frame reset a stage with several phasors

**Found by** a model that tested the clients. With one of two watched buses at 0.5 pu and every eighth frame of it lost, the faulted breaker stayed
closed and an interlocked one opened.

**Cause.** The stage skipped phasors that were not good, and took the rest for normal.

**Fix.** A stage is normal only if every phasor is good. With one phasor dead for good, nothing would then reset the timer, and separate dips would
add up to a trip. So the timer records the lowest phasor, and is reset when that is normal. The record keeps its layout; a stored 1 means any phasor.

A first version stored a bit for every phasor that had picked up. A model that tested the fix made it trip falsely in two ways: the bit of a phasor
that died while low never cleared, and phasors 63 apart shared one.

**Cost.** A stage with a dead phasor now reports unknown, so it blocks as an interlock, and its breaker reports unprotected.

**Test.** `ProtectionTest.missingPhasorIsUnknownAndOnlyANormalValueEndsAPickup`.
