# Bug 370: two bridges compete while the cluster is overloaded

**Found by** `bridge/benchmark/run.py` with 1,200 stations on ten shared cores. In one of three runs, the cluster stayed late after its gateways had been paused for 1.5 s, also once only one bridge was left.
Both bridges served most stations at once, and 31 of 300 trips expired, each with an alarm. None was written twice. An earlier run that lost 244 trips, before two other defects were fixed, looked the same.

**Cause.** Why the cluster did not recover is not known. The managers logged stopped commands and silent substations, but no backlog refusal, so the inputs probably missed `input_wait_ms`. To a standby a refused input looks like a missing one, so it starts to send.
Each of its sealed inputs restarts the other's hold-off, and its own refused cycles add reports and queries to the overload. In the test, refusals alone delay a trip beyond 12 s.

**Fix.** `TakeoverDelay`: a run of empty ticks that ends with another bridge's input proves that gaps of that length occur without a failure. For 10 s, the standby then waits longer than that gap.
The cost is a takeover of up to 1.2 s instead of 0.2 s in that time. Marking ticks whose input came too late would avoid that cost, but needs a change of the protocol, and was not built.

**What remains.** Gaps count up to a second, so longer ones still start a contest. Gaps of 1.5 and 2 s left a trip unwritten for 12 s, first at seeds 105 and 370; those of 1.25, 2.5 and 3.5 s never did.
The benchmark has not been repeated.

**Test.** `RedundancyTest.breakerIsTrippedWhileTheGatewaysRefuseHalfOfTheInputs` has gaps of 150 to 900 ms, with 3,000 seeds each. With gaps of 300 ms it failed before the fix. The case with gaps of 1.5 s is expected to fail.
