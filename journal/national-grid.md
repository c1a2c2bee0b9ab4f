# The second target on separate machines

## Question

How far is the product from 2,400 substations in one connected graph, at 60 Hz with a deadline of 50 ms, and why? Its steps alone fill 48 cores, so one machine cannot run it.
An eighth of it runs first, on about 40 machines, to size the gateways and the load generators. Only the whole shows a component with 120 peers, and the managers' cost of 14,400 components on 300 machines.

A second cluster then asks whether the move ends once bug 580 is fixed, and how many misses remain if the 120 regions do not wait for each other.

## Method

The network has 120 areas of 20 substations and 14,401 components, with three replicas. One wide-area component reads every area's estimator and feeds every area in the same tick. Steps take 15 µs, and estimators 0.42 ms. The changes are four swaps of 50 components and a move of 1 GiB, in 90 s.
`plan` admits it in 5 s, with a margin of 12 ms. It ran unscaled on 301 machines in three sites that are 2, 3 and 4 ms apart: 240 workers with two cores, 45 gateways and 3 managers with four, 12 load generators and a time server. The eighth had workers with one core.

Shards by name would have made each load generator exchange messages with all 120 groups, so the rig got `--shard-by-group`. A generator's machine then needed 0.7 of its two cores.

| run | missed | p50, ms | swaps; move, s | steal of the median worker; gateway | independent checker |
| --- | --- | --- | --- | --- | --- |
| The limit: links, fsync and steps | 0 | 18 | | | |
| An eighth, on 43 machines | 1.5% of 1,620,000 | 24 | 1.1 to 2.8; 17 | 1.9%; 8.6% | No violation |
| The whole | **84%** of 12,960,000 | 71 | 2.0 to 3.2; never | 2.3%; 7.5% | No wrong command, but the move did not end: [bug 580](bug-580-change-waits-for-former-gateways.md) |
| The whole, on another cluster after that fix | **69%** | 60 | 1.6 to 2.2; 36 | 1.1%; 3.1% | No violation |
| Its first 30 s without the wide-area component, on that cluster | 0.95% of 4,320,000 | 15 | 1.6 to 1.7 | 0.8%; 5.3% | No violation |

Without the product, a timer was 1.4 to 1.8 ms late at p99. A round trip within a site took 3 ms, and 13 ms at p99; an fsync 0.8 and 8 ms. The load generators sent up to 0.6% of the inputs after the input wait of 10 ms, and those count as missed.

## Where the time goes

These are 15 s of the third run, with two swaps. Its gateways changed their groups all the time. A new member seals and sends old ticks while it catches up, which no cycle waits for, so only the medians of those two phases mean anything.

A cycle: milliseconds from the start of the tick until half, 90% and all of the machines had finished the phase.

| phase | machines | median tick | slowest 1% of ticks | most often last |
| --- | --- | --- | --- | --- |
| The gateway has a record to vote for | 42 | 7.3 / 9.9 / 12.5 | 11.0 / 19.7 / 32.8 | gateway-32, in 10% |
| Its vote is durable | 42 | 8.4 / 12.2 / 18.4 | 13.8 / 24.6 / 49.3 | gateway-17, in 7% |
| Sealed | 43 | 10.4 / 71.5 / 4216.4 | 8975.3 / 8997.6 / 9842.8 | gateway-10, in 24% |
| Steps of stage 1 | 202 | 11.9 / 16.1 / 583.2 | 6091.8 / 6125.3 / 6125.3 | worker-234, in 36% |
| Steps of stage 2 | 207 | 14.3 / 19.0 / 122.7 | 1086.4 / 1086.4 / 1839.2 | worker-183, in 34% |
| Steps of stage 3 | 202 | 46.3 / 51.1 / 76.9 | 156.7 / 162.7 / 1349.8 | worker-69, in 18% |
| The gateway has sent its commands | 43 | 54.6 / 2819.9 / 3903.0 | 9168.3 / 9205.8 / 9205.8 | gateway-10, in 41% |
| The substation has its command | | 60.0 / 63.7 / 70.2 | 118.1 / 121.4 / 131.7 | sub-1179, in 5% |

The critical path: mean milliseconds until the first gateway sends the command. Slow cycles are the last of each late tick, or else of the slowest 1%.

| part | 17 median cycles | 15 slow cycles |
| --- | --- | --- |
| The input reaches a gateway | 2.2 | 1.1 |
| Declared link delays | 7.9 | 6.7 |
| Syncing a vote | 2.5 | 1.7 |
| Steps | 3.0 | 3.1 |
| Waiting for a missing input | 0.6 | 2.0 |
| Transit beyond those delays, and waiting for the receiver | 36.1 | 53.7 |
| Proposing and deciding | 0.3 | 0.1 |
| A ready fragment waits for its worker | 0.2 | 0.1 |
| Waiting for the own pipeline before hedging | 0.0 | 0.0 |
| A frame or command waits to be sent | 0.0 | 0.0 |
| Not in the traces | 3.5 | 9.7 |
| Total | 56.3 | 78.2 |
| The first four, which remain if nothing waits | 15.6 | |

Why the last were last: whom those slow cycles waited for longest.

| waited for | cycles | mean ms | mostly in | its stalls | its steal | its CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| worker-183 | 53% | 52.5 | Transit beyond those delays, and waiting for the receiver | 24.4% | 23.6% | 0.43 cores |
| worker-106 | 33% | 33.4 | Transit beyond those delays, and waiting for the receiver | 17.6% | 16.8% | 0.41 cores |
| unknown | 13% | 0.0 | Not in the traces | | | |

The nodes with work: the median one, and the 90th percentile. Nodes on one machine share its rows.

| measure | 205 workers | 43 gateways | leader |
| --- | --- | --- | --- |
| Computing: cores in user mode | 0.38; 0.42 | 0.24; 0.37 | 1.32 |
| Sending and receiving: cores in the kernel | 0.02; 0.04 | 0.15; 0.18 | 0.14 |
| Waiting for inputs: the rest of one core | 0.59; 0.68 | 0.60; 0.74 | 0.00 |
| Stalled: wake-ups over 1 ms late | 0.4%; 2.7% | 0.7%; 3.6% | 35.7% |
| Its machine is busy | 29%; 34% | 31%; 38% | 46% |
| Its machine waits for the disk | 0.1%; 0.1% | 4.1%; 5.9% | 0.1% |
| Its machine's time is stolen | 1.1%; 6.3% | 3.1%; 10.5% | 4.9% |
| Socket writes per second | 956; 980 | 3478; 4054 | 1337 |
| Its machine's packets per second, on its busiest interface | 1067; 1132 | 5207; 5795 | 3648 |
| Socket writes per group and tick | | 6.0; 6.9 | |
| Its machine's packets per group and tick | | 9.3; 10.2 | |

The changes: milliseconds from submission until half, 90% and all of the workers that had to prepare had finished the phase.

| change | workers | assignment received | assignment applied | prepared | last | committed | activated | applied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| swap-0 | 187 | 1258 / 1262 / 1298 | 1272 / 1286 / 1397 | 1471 / 1486 / 1604 | worker-202 | 1593 | 1780 | 1848 |
| swap-1 | 189 | 1093 / 1096 / 1129 | 1103 / 1115 / 1262 | 1233 / 1239 / 1745 | worker-207 | 1421 | 1582 | 1684 |
| swap-2 | 0 | | | | | 1955 | 2132 | 2197 |
| swap-3 | 0 | | | | | 1357 | 1532 | 1615 |
| move | 0 | | | | | 35699 | 35865 | 35994 |

## What stands in the way

**1. The wide-area component's packets.** Half of the areas have finished their estimators after 14 ms, and the steps that read the wide-area output end after 46. Each of its replicas has 60 host lists as producers and as consumers. At 60 Hz [hedging](hedged-frames.md) is always on there, so in the first run it took 60 frames a tick from 180 publishers, and sent 185 to 192.
With acknowledgements that was 32,000 packets a second. Its event loop needed 0.33 cores, but its two-core machine was 78 to 94% busy or stolen, mostly in the kernel and the tunnel. Admission counts a fixed time for each hop, and no packets, so it gives that worker 1% utilization.
Relocation took the load for a slow machine, and moved such a replica 15 times in that run.

**2. The slowest of 120 groups.** In the first run, the median group was sealed after 9 ms, and the last of a tick after 33. A gateway with eight groups needs 1.4 cores and loses 3 to 8% of its time, so some group always has two slow members.
Each area waits for that one, and needs about 13 ms more. So a wide-area component without any cost would, by that sum, still have missed a third or more there. With separate regions the same tail costs only its own group: 0.17% were late, and 0.78% refused, two fifths of those after a late send.
The eighth shows it too: its misses came in the seconds in which two gateways had fsyncs of 5 to 12 ms.

**3. The managers never settle.** In three minutes of the first run, the leader proposed 358 relocations and 353 changes of members, and used 1.6 cores. The thresholds of slowness are fractions of the deadline, so they are only 0.2 to 0.8 ms here. Whether that gains or costs cycles was not isolated.

**A swap** has its assignment at the workers after 1.1 to 1.3 s. Most of that passes before the managers have logged it, while each of the 12 rigs prepares the request from 14,401 components. The rest takes 0.6 s.

| remedy, none built | expected gain |
| --- | --- |
| No hedging to and from a component with many peers | A third of its packets. But each pipeline then waits for the slowest of its 60 workers, which is why hedging was built |
| Let the network's author split it into a tree, with about a dozen peers for each component | The first cause, for two more hops. The eighth has that fan-in |
| Give the wide-area component delayed inputs, so that a late area is absent instead of awaited | The second cause, for a tick of staleness |

`plan` now warns of a component that may exchange over 15,000 frames a second. That threshold is a guess between the 3,000 of the eighth and the 21,600 of the whole.

The second target is not met on these machines: one connected graph misses two thirds of its cycles, and separate regions ten times the limit of 0.1%.
