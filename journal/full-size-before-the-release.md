# Where the time goes at full size, before the release

## Question

Do the figures of [the previous runs](full-size-with-spare-gateways.md) hold for the code that is released, on other hosts? What does the return of a lost site cost the others? And how long does recovery take if power fails at the worst moment between checkpoints, now that [no quorum is lowered meanwhile](bug-581-quorum-lowered-while-replicas-start.md)?
Only hundreds of separate machines have the stalls and the packet costs that decide this.

## Method

The machines and the load are those of the previous runs. The build is the commit "Give a saturated client the priority of the nodes' loops". All six runs are from one cluster, in the order of the table, and the independent checker found no violation in any.
The last two were added after the first two had missed, to see how much a run varies.

**These hosts were much busier.** Without the product, a timer was 2.2 ms late at p99 and 10 ms at p99.9, against 1.1 and 5 before. A round trip within a site took 2.4 ms, and 10 ms at p99; an fsync 0.7 and 9.6 ms, against 2.8 at p99.
Idle workers lost 5% of their time, and the load generators up to 60% for many seconds. These runs cannot separate that from the changes of the code since; [a later comparison](two-builds-in-one-cluster.md) ran both builds on busy hosts.

| run | missed | in each swap; in the move | p50, ms | swaps; move, s | steal of the median worker; gateway; worst 5 s of a generator |
| --- | --- | --- | --- | --- | --- |
| The limit | 0 | 0 | 33 | 0.25 | |
| The previous runs: 20 regions; connected | 0.004%; 0.0002% | 0, 0, 0; 41. 1, 0, 0 | 40; 45 | 1.2 to 1.7; 28 | 0.4%; 2%; 8% |
| 20 regions | **2.2%**: 21,551 of 960,000 | 0, 507, 734; 9,458 | 47 | 1.2 to 1.7; 57 | 2.2%; 6.7%; 60% |
| One connected graph | **10.5%**: 54,807 of 520,000 | 474, 0, 0 | 60 | 2.1 to 3.6 | 2.2%; 7.4%; 53% |
| 20 regions, with packet loss and faults | [Below](#faults) | 0, 0, 0; 5,145 | 47 | 1.3 to 2.0; 37 | 2.4%; 7.6%; 59% |
| 20 regions without the move, and a power loss of all nodes | [Below](#faults) | 0, 0, 0 | | 1.2 to 1.5 | 1.6%; 8.0% |
| One connected graph again | **1.1%**: 5,910 | 91, 26, 523 | 62 | 2.2 to 3.7 | 3.0%; 11%; 33% |
| 20 regions again | **0.14%**: 1,331 | 0, 0, 0; 116 | 45 | 1.8 to 2.0; 38 | 3.2%; 7.5%; 30% |

So no run is within 0.1%, and the connected graph misses its aim of 0.5%. The last run is within 0.1% in each change window.

The tables below are those of the last two runs. The last machine of a phase is often a new replica or group member that is catching up, which no cycle waits for.

## Twenty regions

A cycle: milliseconds from the start of the tick until half, 90% and all of the machines had finished the phase.

| phase | machines | median tick | slowest 1% of ticks | most often last |
| --- | --- | --- | --- | --- |
| The gateway has a record to vote for | 24 | 13.5 / 20.6 / 22.7 | 23.7 / 32.1 / 51.3 | gateway-14, in 13% |
| Its vote is durable | 24 | 15.6 / 22.5 / 27.0 | 25.2 / 39.0 / 93.9 | gateway-14, in 10% |
| Sealed | 24 | 22.5 / 134.8 / 5967.8 | 35.9 / 8955.5 / 9926.2 | gateway-3, in 11% |
| Steps of stage 1 | 425 | 23.5 / 28.9 / 73.3 | 32.5 / 43.1 / 1802.9 | worker-150, in 4% |
| Steps of stage 2 | 120 | 30.6 / 37.0 / 58.7 | 39.6 / 57.8 / 9624.0 | worker-3, in 9% |
| Steps of stage 3 | 425 | 36.9 / 44.4 / 102.6 | 46.1 / 60.3 / 1914.4 | worker-150, in 4% |
| Steps of stage 4 | 217 | 38.0 / 45.1 / 84.1 | 47.3 / 61.7 / 2306.3 | worker-150, in 6% |
| The gateway has sent its commands | 24 | 51.4 / 3990.8 / 7136.1 | 71.0 / 9529.6 / 9989.9 | gateway-3, in 15% |
| The substation has its command | | 45.2 / 52.7 / 61.0 | 57.8 / 70.5 / 101.8 | sub-0038, in 4% |

The critical path: mean milliseconds until the first gateway sends the command. Slow cycles are the last of each late tick, or else of the slowest 1%.

| part | 100 median cycles | 26 slow cycles |
| --- | --- | --- |
| The input reaches a gateway | 8.4 | 9.8 |
| Declared link delays | 9.7 | 14.1 |
| Syncing a vote | 1.3 | 1.7 |
| Steps | 10.0 | 32.4 |
| Waiting for a missing input | 0.4 | 0.0 |
| Transit beyond those delays, and waiting for the receiver | 8.3 | 13.5 |
| Proposing and deciding | 0.2 | 4.1 |
| A ready fragment waits for its worker | 2.7 | 26.4 |
| Waiting for the own pipeline before hedging | 0.0 | 0.0 |
| A frame or command waits to be sent | 0.0 | 0.0 |
| Not in the traces | 0.0 | 0.0 |
| Total | 41.0 | 102.1 |
| The first four, which remain if nothing waits | 29.5 | |

Why the last were last: whom those slow cycles waited for longest.

| waited for | cycles | mean ms | mostly in | its stalls | its steal | its CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| worker-150 | 23% | 138.1 | A ready fragment waits for its worker | 7.8% | 10.2% | 0.06 cores |
| worker-37 | 15% | 75.6 | Steps | 14.4% | 14.6% | 0.09 cores |
| worker-365 | 7% | 65.9 | Steps | 7.4% | 7.1% | 0.16 cores |
| worker-384 | 7% | 58.7 | Steps | 3.7% | 4.2% | 0.14 cores |
| worker-414 | 7% | 118.1 | A ready fragment waits for its worker | 12.2% | 10.0% | 0.12 cores |

The nodes with work: the median one, and the 90th percentile. Nodes on one machine share its rows.

| measure | 425 workers | 24 gateways | leader |
| --- | --- | --- | --- |
| Computing: cores in user mode | 0.16; 0.20 | 0.11; 0.15 | 0.39 |
| Sending and receiving: cores in the kernel | 0.01; 0.01 | 0.04; 0.06 | 0.08 |
| Waiting for inputs: the rest of one core | 0.80; 0.84 | 0.80; 0.85 | 0.10 |
| Stalled: wake-ups over 1 ms late | 2.9%; 10.7% | 1.9%; 11.5% | 42.1% |
| Its machine is busy | 22%; 30% | 23%; 31% | 48% |
| Its machine waits for the disk | 0.0%; 0.1% | 0.9%; 1.7% | 0.1% |
| Its machine's time is stolen | 3.2%; 8.3% | 7.5%; 19.2% | 23.7% |
| Socket writes per second | 106; 280 | 1170; 1974 | 1903 |
| Its machine's packets per second, on its busiest interface | 182; 393 | 1690; 2616 | 5447 |
| Socket writes per group and tick | | 21.9; 23.5 | |
| Its machine's packets per group and tick | | 31.6; 33.8 | |

The changes: milliseconds from submission until half, 90% and all of the workers that had to prepare had finished the phase.

| change | workers | assignment received | assignment applied | prepared | last | committed | activated | applied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| swap-0 | 192 | 767 / 775 / 1154 | 781 / 804 / 1291 | 960 / 1150 / 1646 | worker-266 | 1444 | 1697 | 1828 |
| swap-1 | 256 | 895 / 909 / 925 | 909 / 930 / 1027 | 1077 / 1330 / 2222 | worker-443 | 1586 | 1849 | 2025 |
| swap-2 | 212 | 892 / 899 / 932 | 903 / 912 / 1006 | 1006 / 1137 / 1668 | worker-284 | 1395 | 1649 | 1767 |
| move-2gib | 0 | | | | | 37540 | 37699 | 37797 |

## One connected graph

A cycle: milliseconds from the start of the tick until half, 90% and all of the machines had finished the phase.

| phase | machines | median tick | slowest 1% of ticks | most often last |
| --- | --- | --- | --- | --- |
| The gateway has a record to vote for | 24 | 16.2 / 22.8 / 26.0 | 27.4 / 42.0 / 80.1 | gateway-20, in 14% |
| Its vote is durable | 24 | 17.7 / 25.7 / 34.1 | 29.2 / 57.3 / 103.8 | gateway-12, in 14% |
| Sealed | 24 | 25.6 / 2941.5 / 6581.7 | 49.6 / 9757.0 / 9966.2 | gateway-6, in 14% |
| Steps of stage 1 | 423 | 25.5 / 31.6 / 353.8 | 37.1 / 47.8 / 7950.4 | worker-59, in 11% |
| Steps of stage 2 | 96 | 32.3 / 40.5 / 86.7 | 44.7 / 59.7 / 1365.9 | worker-256, in 24% |
| Steps of stage 3 | 422 | 37.0 / 46.5 / 341.3 | 50.3 / 64.9 / 9397.2 | worker-309, in 14% |
| Steps of stage 4 | 423 | 41.7 / 54.4 / 262.0 | 56.2 / 91.8 / 9426.1 | worker-134, in 17% |
| Steps of stage 5 | 200 | 54.0 / 59.9 / 101.9 | 92.4 / 100.4 / 1673.5 | worker-167, in 14% |
| Steps of stage 6 | 183 | 54.8 / 60.3 / 97.7 | 94.3 / 102.3 / 1711.8 | worker-264, in 6% |
| The gateway has sent its commands | 24 | 68.4 / 5845.2 / 6490.6 | 111.5 / 9946.1 / 9995.9 | gateway-6, in 20% |
| The substation has its command | | 62.7 / 68.0 / 75.3 | 97.7 / 115.2 / 136.4 | sub-0019, in 5% |

The critical path: mean milliseconds until the first gateway sends the command. Slow cycles are the last of each late tick, or else of the slowest 1%.

| part | 91 median cycles | 65 slow cycles |
| --- | --- | --- |
| The input reaches a gateway | 9.1 | 9.0 |
| Declared link delays | 19.2 | 17.9 |
| Syncing a vote | 3.1 | 2.1 |
| Steps | 13.5 | 32.6 |
| Waiting for a missing input | 0.0 | 1.4 |
| Transit beyond those delays, and waiting for the receiver | 14.5 | 24.2 |
| Proposing and deciding | 0.1 | 0.8 |
| A ready fragment waits for its worker | 1.3 | 16.2 |
| Waiting for the own pipeline before hedging | 0.1 | 0.1 |
| A frame or command waits to be sent | 0.1 | 0.9 |
| Not in the traces | 0.0 | 0.0 |
| Total | 61.0 | 105.2 |
| The first four, which remain if nothing waits | 44.9 | |

Why the last were last: whom those slow cycles waited for longest.

| waited for | cycles | mean ms | mostly in | its stalls | its steal | its CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| worker-34 | 16% | 108.1 | A ready fragment waits for its worker | 7.6% | 13.0% | 0.21 cores |
| worker-145 | 15% | 86.4 | A ready fragment waits for its worker | 15.8% | 16.7% | 0.17 cores |
| worker-152 | 7% | 70.0 | Steps | 13.9% | 24.5% | 0.16 cores |
| worker-266 | 7% | 62.4 | Steps | 16.5% | 14.6% | 0.12 cores |
| worker-212 | 6% | 36.2 | Steps | 12.6% | 23.3% | 0.11 cores |

The nodes with work: the median one, and the 90th percentile. Nodes on one machine share its rows.

| measure | 425 workers | 24 gateways | leader |
| --- | --- | --- | --- |
| Computing: cores in user mode | 0.17; 0.22 | 0.11; 0.17 | 0.40 |
| Sending and receiving: cores in the kernel | 0.01; 0.02 | 0.05; 0.07 | 0.10 |
| Waiting for inputs: the rest of one core | 0.78; 0.86 | 0.77; 0.84 | 0.00 |
| Stalled: wake-ups over 1 ms late | 2.6%; 10.7% | 3.5%; 10.6% | 77.6% |
| Its machine is busy | 26%; 34% | 25%; 32% | 36% |
| Its machine waits for the disk | 0.0%; 0.1% | 1.1%; 1.7% | 0.0% |
| Its machine's time is stolen | 3.0%; 12.0% | 11.0%; 18.4% | 52.8% |
| Socket writes per second | 126; 466 | 1419; 1884 | 1750 |
| Its machine's packets per second, on its busiest interface | 260; 628 | 2027; 2566 | 5101 |
| Socket writes per group and tick | | 23.6; 25.1 | |
| Its machine's packets per group and tick | | 32.7; 34.6 | |

The changes: milliseconds from submission until half, 90% and all of the workers that had to prepare had finished the phase.

| change | workers | assignment received | assignment applied | prepared | last | committed | activated | applied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| swap-0 | 284 | 1435 / 1446 / 2020 | 1448 / 1614 / 2173 | 1705 / 2064 / 4040 | worker-464 | 2514 | 2747 | 3748 |
| swap-1 | 270 | 1264 / 1270 / 1272 | 1273 / 1287 / 1420 | 1499 / 1658 / 2223 | worker-134 | 2084 | 2348 | 2790 |
| swap-2 | 281 | 874 / 892 / 904 | 886 / 910 / 1156 | 1102 / 1164 / 2344 | worker-404 | 1629 | 1899 | 2187 |

## What stands in the way

**The load generators' machines.** Each plays 133 substations, and nothing replicates it. In the first run, 95% of the misses were substations of the two generators that had 30 to 60% steal time in most of those seconds, and the third had no input refused. Of the late cycles, 72% lost most between the gateway and the substation.
In the last run, 1,090 of the 1,331 misses were one generator's, in three seconds with 30% steal time. These are misses of the rig's machines, but they also cost the others, because every group waits out `input_wait_ms` for them.

**A connected graph turns one slow sender into a late tick everywhere.** Over 95% of its first run's misses fell into 20 s in which two generators had 40 to 53% steal time, and the gateways' rose from 8 to 17%. Idle machines' did not rise, and the generators' packets rose by 30%.
So lateness may have fed itself through [the machines' quota](one-core-workers.md). That was not isolated.

**Two slow replicas of one fragment.** In the connected graph's second run, 79% of the late cycles waited for a worker, typically with 13 to 25% steal time. Steps of 3 ms took 44 to 61 ms there. Any of 100 host lists can cause that, and each such tick costs about 276 cycles.
Its median cycle took 62 ms instead of 45, with 8 ms more of declared link delays, probably from hedged hops and second rounds, and 4 ms more of transit.

**Relocation finds no fast machines to stay on.** The leader proposed 464 and 544 relocations in the two connected runs, against 15 on the quiet hosts, and about 200 changes of a group's members, against 21. Of the ticks in which a late cycle waited for a worker, 18% waited for one that had received replicas within 10 s; of the others, 10%.
So cold code on new hosts is at most a small part. No run without relocation was made.

**The leader's machine** had over 50% steal time in both connected runs, and nothing moves the leadership. The workers then had their assignment after 0.8 to 2.2 s instead of 0.35, which is most of the swaps' extra time. Handing the leadership to a faster manager would be the next step.

## Faults

Every machine lost 0.1% of the packets that it sent. East's load generator had 34 to 59% steal time from second 25 to 60, and south's up to 52% from 60 to 80.

| fault | missed | aim |
| --- | --- | --- |
| None, in the first 30 s with three swaps | 8 | |
| A gateway loses power as the move is submitted, and is restarted | 1 in the next 9 s | 0 |
| A worker loses power during the move | North and south missed 5 in the next 2 s. East's generator hides the rest | 0 |
| East is cut off for 19 s: the other sites | **4,550 of about 101,000, or 4.5%.** Seven tenths fell into the first three seconds, while the gateways had 14 to 17% steal time; 0.1% [on the quiet hosts](full-size-with-spare-gateways.md#faults) | Under 1% |
| The 28 s after its return: the other sites | 240 of about 150,000, or 0.16%. 91 of them in the first 0.6 s, and 146 in one second at south alone | Under 1% |
| The same: east's own substations | 42, of which 41 in the first 0.6 s | |

In the other run, every node lost power 2.2 s after a checkpoint's tick of the region with the state of 2 GiB. The 20 regions take turns, so that is the worst moment for some of them. The processes were started again 16 to 19 s later.

| seconds after the last process started | event |
| --- | --- |
| Until 5 | The nodes listen |
| 4 | The first cycles are on time |
| 6 to 10 | The state of 2 GiB is loaded, in 6 to 9 s |
| 10 | Over 80% of the cycles are on time |
| 14 | Over 98% |
| **19** | All, but for 17 scattered ones later. The aim is 20, and `plan` expects 18.7 |

No quorum was lowered. In both runs, gateways rejected a few requests of returning clients for exceeding their rate limit.
