# Bug 177: a marginal phasor reset the timer of a faulted one

**Found by** a model that tested the clients. A bus at 0.5 pu lost two frames in ten, while another hovered at the threshold. The breaker never
opened.

**Cause.** The stage remembered one phasor. The marginal one replaced the missing one, and its next normal value reset the timer.

**Fix.** The state holds each phasor that picked up, with the age of its last low value, in a variable-length code. It uses the 104 bits that the two ticks leave free.
Those hold about 50 neighbouring phasors, or six that lie 100 apart, and an age of any length.

**Failed attempts.** Remembering only the first fails if that one recovers while another is missing. Three slots of a fixed size forgot a fourth phasor, and a gap of over 31 ticks.

**Still open:** if more phasors are low at once, a missing one can be forgotten, which restarts the timer. It then has priority. Any of n low phasors can go missing next, so an exact timer needs n bits.
A larger table would change the state format of running stages, which only a change can migrate. Keeping the timer running for any missing phasor would trip too early instead.

**Test.** In `ProtectionTest`, `missingPhasorIsUnknownAndOnlyANormalValueEndsAPickup` and `missingPhasorKeepsTheTimerRunningBesideMarginalOnes`. `remembersEachOfHundredsOfLowPhasors` is expected to fail.
