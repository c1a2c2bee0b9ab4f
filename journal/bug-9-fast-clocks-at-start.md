# Bug 9: gateways that started with fast clocks sealed the future

**Found by** a model that checked the promises, and reproduced by one that tested the core. After two of three gateways restarted an hour fast, every
input was refused, also once the clocks were corrected.

**Cause.** A process trusted its first wall clock reading.

**Fix.** After a start, a gateway's time is that of its newest input or decided tick, until that agrees with its wall clock or has not advanced for 2
s.

**Cost.** After an outage of all its gateways, a group without inputs resumes 2 s later.

**Test.** `ClockStepTest.aStartWithFastClocksSealsNoFutureTick`.

**Silent substations.** A model that tested the fix showed the bug again if inputs resume more than 2 s after the start. Following a manager's clock was rejected, because one slow clock would then stop silent groups.
The leader's poll now carries the highest clock of itself and the workers. A gateway that is over 0.5 s ahead of that after the 2 s seals by it instead
(`GatewayRecoveryTest.gatewaysThatStartWithFastClocksAndNoInputsSealNoFutureTick`). If all those clocks are slow, a silent group is late until an input confirms its own.

**Still open** if no leader polls within those 2 s, or its clock or a worker's is fast too. The gateways then see the same as after a long outage, in which they must seal up to their clocks.
`status` names the cause and the remaining time. `ClockStepTest.aStartWithFastClocksAndSilentSubstationsSealsNoFutureTick` is expected to fail.
