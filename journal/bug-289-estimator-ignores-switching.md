# Bug 289: the estimator ignored switching, and an unprotected breaker was no problem

**Found by** a model that played a protection engineer. After a line was opened, `state-estimator-2` rejected its currents as bad data. A breaker was unprotected in a quarter of its ticks, and `status` showed no problem.

**Cause.** The topology was a parameter, and a component had no way to tell an operator anything but a failure.

**Topology.** In a linear estimator of phasors, a branch appears only in the rows of its own currents. Opening it is therefore the exclusion of two measurements, which the cached factorization already handles.

| if a position is unknown | consequence |
| --- | --- |
| Assume that it is closed | The original bug, whenever the status link is down |
| Hold the last position | Needs a table and a migration, and is wrong if the branch is switched during the outage |
| Exclude the currents | A takeover between two bridges makes buses unobservable for longer than `max_gap_ticks` |
| Use a current that is too large for an open branch (chosen) | No state. Only lightly loaded branches are lost |

**Alarms.** `Step.raiseAlarm` takes a text, which the worker reports beside failures and overruns, in a list of its own, so that no alarm causes an automatic revert or displaces a failure.
Nothing outside `components` knows of breakers. Declared alarms on top of metrics were rejected: a worker samples metrics only every 5 s.

**Tests.** `SwitchingTest`, `ProtectionTest`, `WorkerStatisticsTest`, `HealthTest`, and `BridgeTest` on a real cluster.
