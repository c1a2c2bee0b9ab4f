# Bug 9: gateways that started with fast clocks sealed the future

**Found by** a model that checked the promises, and reproduced by one that tested the core. After two of three gateways restarted an hour fast, every
input was refused, also once the clocks were corrected.

**Cause.** A process trusted its first wall clock reading.

**Fix.** After a start, a gateway's time is that of its newest input or decided tick, until that agrees with its wall clock or has not advanced for 2
s. If every substation is silent, nothing distinguishes a fast clock from a long outage.

**Cost.** After an outage of all its gateways, a group without inputs resumes 2 s later.

**Test.** `ClockStepTest.aStartWithFastClocksSealsNoFutureTick`.

**Still open** if inputs resume more than 2 s after the start, as a model that tested the fix showed. `status` now names the cause and the remaining time
(`GatewayRecoveryTest.statusNamesTicksThatFastClocksHaveSealed`). Without inputs, the gateways see the same as after a long outage, in which they must seal up to their clocks,
or changes and the other groups of the region would wait for good. Asking a manager for the time was rejected: one slow manager clock would then stop silent groups.
`aStartWithFastClocksAndSilentSubstationsSealsNoFutureTick` is expected to fail.
