# Bug 177: a marginal phasor reset the timer of a faulted one

**Found by** a model that tested the clients. A bus at 0.5 pu lost two frames in ten, while another hovered at the threshold. The breaker never
opened.

**Cause.** The stage remembered one phasor. The marginal one replaced the missing one, and its next normal value reset the timer.

**Fix.** The state holds each phasor that picked up, with the age of its last low value, in a variable-length code. It uses the 104 bits that the two ticks leave free.
Those hold about 50 neighbouring phasors, or six that lie 100 apart. Any of n low phasors can go missing next, so an exact timer needs n bits. A longer list is therefore in a second table.
Only a change can migrate a state, so that table is optional: a stage of an earlier release runs without it, and its next change adds it.

**Failed attempts.** Remembering only the first fails if that one recovers while another is missing. Three slots of a fixed size forgot a fourth phasor, and a gap of over 31 ticks.
Keeping the timer running for any missing phasor would trip too early instead.

**Cost.** `Setup.declareOptionalTable`, and up to 32 KiB for each `under-voltage` stage. A change of such a stage to another type drops that table, which needs a confirmation.

**Stages of earlier releases.** Without the table, a stage can forget a missing phasor if over 50 are low at once. 104 bits cannot hold more, and a replay must not alter delivered ticks, so no edit of that code could help.
Semantics versions end it: the `apply` that completes an upgrade moves each stage to version 1 at an activation tick. That version requires the table, so it also migrates an imported state that lacks it.
Between the restart and that `apply`, a stage behaves as it did before the upgrade.

**Test.** In `ProtectionTest`, `missingPhasorIsUnknownAndOnlyANormalValueEndsAPickup`, `missingPhasorKeepsTheTimerRunningBesideMarginalOnes` and `remembersEachOfHundredsOfLowPhasors`.
`EarlierStageStateTest` covers the state without the table.
