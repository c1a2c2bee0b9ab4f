# Bug 9: gateways that started with fast clocks sealed the future

**Found by** a model that checked the promises, and reproduced by one that tested the core. After two of three gateways restarted an hour fast, every
input was refused, also once the clocks were corrected.

**Cause.** A process trusted its first wall clock reading.

**Fix.** After a start, a gateway's time is that of its newest input or decided tick, until that agrees with its wall clock or has not advanced for 2
s.

**Silent substations.** A model that tested the fix showed the bug again if inputs resume more than 2 s after the start. Following a manager's clock was rejected, because one slow clock would then stop silent groups.
The second fix followed the highest clock of the leader and the workers. It failed while the managers were down, or if one of those clocks was fast too.

Now the leader's polls and the workers' subscriptions each carry their own clock. After the 2 s, a gateway that is over 0.5 s ahead of their median seals by that instead. Until it has heard any, it seals nothing
new, and no worker is there to compute it.

**Cost.** After an outage of all its gateways, a group without inputs resumes 2 s later. If most other clocks are slow, it is late until an input confirms its own. One field in node protocol 3.

**Limit.** If half of the other clocks are fast too, the gateways see exactly what they see after a long outage, in which they must seal up to their clocks. `status` names the cause and the remaining time.

**Tests.** `ClockStepTest` and `GatewayRecoveryTest.gatewaysThatStartWithFastClocksAndNoInputsSealNoFutureTick`.
`gatewaysAndWorkersThatStartWithFastClocksSealNoFutureTick` shows the limit, and is expected to fail.
