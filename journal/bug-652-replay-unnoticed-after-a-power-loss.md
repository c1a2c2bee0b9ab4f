# A differing replay goes unnoticed after a power loss (bug 652)

**Open.** It widens [bug 1](bug-1-delivered-ticks-failed.md), and needs nondeterministic code.

A model cut the power of all nodes 0.4 s into a dispute, 2.35 s after a component's outputs had begun to depend on a Java field. In one of three such runs, the states no longer followed from 40 delivered commands, and the audit record
did not say so. One gateway also delivered other commands for two delivered ticks, 21 s late. The manual had promised a report for any difference that is [over a second old](selecting-a-state.md#a-power-loss-everywhere).

In the simulator, one gateway is stopped 0.5, 1 or 2 s before the power loss, so that its result log is shorter.

| the workers start | result |
| --- | --- |
| With the gateways | The loss is reported in all three runs |
| 3 s later | It is reported in none. The run with 1 s also shows that the replay's commands are delivered |

**Likely cause, from reading the code.** `CommandFeed.checkContinuity` checks only the frame right after the tick of its `HistoryMark`. A gateway that has copied later results from a peer skips that frame, and accepts any history from then on.

**Not tried.** The gateway could subscribe from its mark on, although it has the results, or take the peer's mark together with them.

**Test.** `LostHistoryTest.powerLossEverywhereBehindALaggingGatewayIsReportedIfWorkersStartLater` is the expected failure, and the test beside it is its control.
