# Bug 3: A lost state costs its consumers their delivered ticks

The recording that this entry describes was later replaced by [selecting a state](selecting-a-state.md).

It was known from reading; models that tested the workers and client histories reproduced it. After both holders of a state lost their disks, a counter downstream fell from 182 to 115 at its next restart.

**Cause.** The resolution failed every step after the cut, including those whose outputs had been consumed. Any replay of a consumer then lost them.

**Fix.** A worker records what it reads from components on other workers. The resolution waits for the reports of the consumers' workers, and logs those outputs, as for
[bug 1](bug-1-delivered-ticks-failed.md). If the component commands a substation, it also waits until that group's gateways have fsynced the same results. No fence is needed, because a component without replicas produces nothing meanwhile.

**Cost.** That of bug 1. While a consumer's worker or such a gateway is down, the resolution waits until that node counts as lost.

**A gateway that was down** took the lost component's failed commands from the replay before it asked its peers, and logged delivered ticks as failed. A failed command that is over 2 s old now waits until
a peer has answered that it lacks the result. That costs such commands one round trip.

**Restarted consumers** now load their recordings from the journal of bug 1, and keep them when they copy their peers' state.

**Still open.** A power loss of all consumers before the resolution, for the reason given in bug 1. `DeliveredResultTest` has it as an expected failure.

**Tests.** `DeliveredResultTest`, `LargeOutputTest` and `UnrecordedOutputTest.returningGatewayLogsTheDeliveredCommandsOfALostState`.
