# Bug 370: two bridges compete while the cluster is overloaded

**Found by** `bridge/benchmark/run.py` with 1,200 stations on ten shared cores. In one of three runs, the cluster stayed late after its gateways had been paused for 1.5 s, also once only one bridge was left.
Both bridges served most stations at once, and 31 of 300 trips expired, each with an alarm. None was written twice. An earlier run that lost 244 trips, before two other defects were fixed, looked the same.

**Cause.** Why the cluster did not recover is not known. The managers logged stopped commands and silent substations, but no backlog refusal, so the inputs probably missed `input_wait_ms`. To a standby a refused input looks like a missing one, so it starts to send.
Each of its sealed inputs restarts the other's hold-off, and its own refused cycles add reports and queries to the overload. In the test, refusals alone delay a trip beyond 12 s.

**Still open.** `catch_up` keeps such a trip from expiring, but not from being late. Two remedies are untried:

- A result could say that an input of that substation has lately arrived too late, and a standby would not count that tick.
- A standby could double its takeover delay after each contest that it loses. That needs no change of the protocol, but slows a real takeover soon after an overload.

**Test.** `RedundancyTest.breakerIsTrippedWhileTheGatewaysRefuseHalfOfTheInputs` is expected to fail.
