# Ten times the load, with pinned replicas

## Problem

Pinned `tenfold-large` had failed every run (dense-traffic.md). Without changes it ran at a median of 60 ms with a quarter of the cores idle. So it lacked
margin, and three things used that up: a delay became a collapse, changes took too long, and each change disturbed all workers at once.

## Options

The first five rows are from one run that switched options every 2.6 s, four times each. Figures are the event loops' CPU time per tick, against 1,090, 1,112, 1,150 and 1,093 ms unchanged.

| option | result | kept |
| --- | --- | --- |
| Drop a third copy unread after two equal ones, at 7 ticks of 8 | 1,008, 1,064, 1,090, 926 ms | Yes, with one comparison per sweep instead, so that liveness is unchanged |
| Gateways have the workers' priority | 1,024, 1,056, 1,084, 1,064 ms; 1,400 wake-ups a tick instead of 2,240 | Yes, unless the gateway is saturated |
| Gateways sleep 0.3 ms after a turn | 1,064, 1,129, 1,113, 1,032 ms | no |
| No prefetch of the readers' fields | 1,079, 1,126, 1,194, 1,092 ms | no |
| Workers pinned to one core, or to eight | Medians of 95 to 280 ms, and of 63 to 207 ms | no |
| No demotion of saturated workers on 16 or more cores | The first full run below: it recovered from every burst | yes |
| One copy of an entry per relay, with a list of destinations; a block copy to clear outputs | Not measured apart | yes |
| Assignments up to 15 ms apart | Two of four bursts had followed an assignment to all workers, and none did afterwards. Preparing takes longer | yes |
| Half the planning work | In one process, 1.3 to 1.8 core-seconds per change instead of 2.5 to 3.2 | yes |
| Several collector threads in a manager | The longest pause under load fell from 1,395 to 399 ms, together with the row above | yes |
| A fixed 4 MiB transfer window within a machine | The transfers still took 25 to 27 s, and workers paused for up to 80 ms | no |
| Twice the young generation in the rig | Its pauses of about 15 ms come every 11 s instead of 5.5 | yes |

Two guesses were wrong. The collapse was blamed on demoted gateways, which were exempt already; it was the workers. The slow move was blamed on its window.
Touching the new memory takes 8 s of it, and the rest is probably waiting for a core.

## Every full run

All were on one 32-core virtual machine. The exit code is the independent checker's.

| code | steal, core-s | missed of 5,600,000 | move | exit code |
| --- | --- | --- | --- | --- |
| No demotion | 95 | 646,154 | After the load | not run |
| Also third copies, priorities and destination lists | 18 | 1,233 | In time | 3: one change window was over its limit |
| Also staggered assignments (`98818a1`) | 96 | 638,643 | After the load | not run |
| Also the managers' changes and the fixed window | 6 | 3 | In time | 0 |
| `7394460` | 17 | 3 | 32 s | 0 |
| `f4b42e2` | 2 | 0 | 31 s | 0 |

Both large failures had about one core stolen, and the final code has not run under such steal. The slowest cycles of `7394460` came at the activation that adds a stage.

## Targets that remain missed

large-scenarios.md has their profiles and limits. Automatic placement reaches 6,558 cycles a second per core against 20,000, and a worker takes about 370 MiB against 200.
Its p99.9 of 10.8 ms at 400 substations is 6.5 times that machine's floor of 1.66 ms, against 1.5. A swap of 50 takes over 1 s at 4,000 substations.
