# Bug 177: a marginal phasor reset the timer of a faulted one

**Found by** a model that tested the clients. A bus at 0.5 pu lost two frames in ten, while another hovered at the threshold. The breaker never
opened.

**Cause.** The stage remembered one phasor. The marginal one replaced the missing one, and its next normal value reset the timer.

**Fix.** The same word of the state holds up to three phasors, each with the age of its last low value. Remembering only the first was rejected: it
fails if that one recovers while another is missing.

**Cost.** With more than three low phasors, or a gap of over 31 ticks beside another pickup, a missing phasor can still be forgotten, which restarts
the timer once. A table per phasor would change the state format of running stages.

**Test.** `ProtectionTest.missingPhasorIsUnknownAndOnlyANormalValueEndsAPickup`.
