# Where the time goes at full size, with spare gateways

## Question

Since [the previous runs](full-size-with-relocation.md), groups leave slow gateways during changes, a component with many peers has its own workers, and relocation moves less. Are the 20 regions and the connected graph now within 0.1% in every window?
And what do 0.1% packet loss, a power loss, a lost site and a power loss of every node cost at that size? Only hundreds of separate machines have the stalls and the packet costs that decide this.

## Method

The method and the count of machines, 499, are those of the previous runs, but 24 are gateways and 468 workers, as [`plan` now advises](leaving-slow-gateways.md#how-many-gateways). The build is the commit "Add an example of a control room with 118 buses".
Each row is one run, and the independent checker found no violation in any.

**These hosts were much quieter.** Without the product, a timer was 1.1 ms late at p99 and 5 ms at p99.9, against 4.3 and 63 ms before. A round trip within a site took 2.0 ms, and 6.2 ms at p99; an fsync 0.7 and 2.8 ms.
Under load, the median worker had 0.4% steal time, against 1.5%, and the median gateway 1.5 to 2.6%, against 7.5%. The runs cannot separate that from the remedies, nor one remedy from another.

| run | missed | in each swap; in the move | p50; p99.9, ms | swaps, s | move of 2 GiB, s |
| --- | --- | --- | --- | --- | --- |
| The limit | 0 | 0 | 33 | 0.25 | |
| 20 regions | 41 of 960,000, or 0.004% | 0, 0, 0; 41, or 0.018% | 40; 56 | 1.2 to 1.6 | 28 |
| One connected graph | 1 of 520,000 | 1, 0, 0 | 45; 81 | 1.4 to 1.7 | |
| 20 regions, with packet loss and faults | [Below](#faults) | 0, 0, 0; 0 | 41 | 1.4 to 1.9 | 30 |

The first two are within 0.1% in every window. In three minutes of the 20 regions, the leader proposed 26 relocations instead of 534, and 28 changes of a group's members, some of them during the move. No event loop spun.

## Twenty regions

A cycle: milliseconds from the start of the tick until half, 90% and all of the machines had finished the phase.

| phase | machines | median tick | slowest 1% of ticks | most often last |
| --- | --- | --- | --- | --- |
| The gateway has a record to vote for | 24 | 10.6 / 16.4 / 17.6 | 15.2 / 21.4 / 23.8 | gateway-14, in 21% |
| Its vote is durable | 24 | 11.4 / 17.4 / 19.2 | 16.3 / 22.6 / 29.2 | gateway-20, in 21% |
| Sealed | 24 | 17.1 / 23.0 / 27.3 | 19.9 / 80.9 / 9700.4 | gateway-17, in 19% |
| Steps of stage 1 | 320 | 21.0 / 26.6 / 35.2 | 23.1 / 29.3 / 1046.4 | worker-62, in 6% |
| Steps of stage 2 | 69 | 26.0 / 31.6 / 37.6 | 29.1 / 36.0 / 9612.4 | worker-3, in 9% |
| Steps of stage 3 | 320 | 32.4 / 38.2 / 54.8 | 35.5 / 42.8 / 1275.4 | worker-239, in 6% |
| Steps of stage 4 | 132 | 33.1 / 38.7 / 47.3 | 36.3 / 43.9 / 1192.7 | worker-62, in 7% |
| The gateway has sent its commands | 24 | 41.3 / 46.9 / 968.9 | 46.2 / 2101.4 / 9825.3 | gateway-19, in 14% |
| The substation has its command | | 39.9 / 43.0 / 49.1 | 42.6 / 49.4 / 60.7 | sub-0238, in 4% |

The critical path: mean milliseconds until the first gateway sends the command. Slow cycles are the last of each late tick, or else of the slowest 1%.

| part | 100 median cycles | 24 slow cycles |
| --- | --- | --- |
| The input reaches a gateway | 7.8 | 7.4 |
| Declared link delays | 8.3 | 9.1 |
| Syncing a vote | 0.9 | 1.9 |
| Steps | 9.5 | 20.6 |
| Waiting for a missing input | 0.0 | 0.0 |
| Transit beyond those delays, and waiting for the receiver | 6.2 | 11.8 |
| Proposing and deciding | 0.1 | 0.1 |
| A ready fragment waits for its worker | 2.5 | 11.9 |
| Waiting for the own pipeline before hedging | 0.0 | 0.0 |
| A frame or command waits to be sent | 0.0 | 0.1 |
| Not in the traces | 0.0 | 0.0 |
| Total | 35.3 | 62.9 |
| The first four, which remain if nothing waits | 26.5 | |

Why the last were last: whom those slow cycles waited for longest.

| waited for | cycles | mean ms | mostly in | its stalls | its steal | its CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| worker-26 | 16% | 151.1 | Transit beyond those delays, and waiting for the receiver | 1.4% | 0.7% | 0.25 cores |
| worker-55 | 12% | 34.9 | Steps | 2.9% | 4.9% | 0.28 cores |
| worker-6 | 12% | 75.0 | Steps | 21.5% | 14.3% | 0.04 cores |
| gateway-10 | 4% | 12.5 | Syncing a vote | 0.5% | 1.5% | 0.16 cores |
| gateway-15 | 4% | 12.2 | Syncing a vote | 0.4% | 2.7% | 0.11 cores |

The nodes with work: the median one, and the 90th percentile. Nodes on one machine share its rows.

| measure | 320 workers | 24 gateways | leader |
| --- | --- | --- | --- |
| Computing: cores in user mode | 0.17; 0.25 | 0.07; 0.10 | 0.24 |
| Sending and receiving: cores in the kernel | 0.01; 0.01 | 0.03; 0.05 | 0.05 |
| Waiting for inputs: the rest of one core | 0.81; 0.83 | 0.89; 0.94 | 0.59 |
| Stalled: wake-ups over 1 ms late | 0.4%; 2.2% | 0.3%; 1.7% | 12.2% |
| Its machine is busy | 23%; 34% | 19%; 23% | 38% |
| Its machine waits for the disk | 0.0%; 0.0% | 0.8%; 1.4% | 0.0% |
| Its machine's time is stolen | 0.4%; 3.1% | 1.5%; 5.0% | 0.6% |
| Socket writes per second | 102; 337 | 1241; 1680 | 1866 |
| Its machine's packets per second, on its busiest interface | 166; 414 | 1633; 2136 | 5405 |
| Socket writes per group and tick | | 21.6; 22.8 | |
| Its machine's packets per group and tick | | 28.3; 43.4 | |

The changes: milliseconds from submission until half, 90% and all of the workers that had to prepare had finished the phase.

| change | workers | assignment received | assignment applied | prepared | last | committed | activated | applied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| swap-0 | 192 | 415 / 420 / 421 | 435 / 449 / 561 | 712 / 919 / 1243 | worker-34 | 1252 | 1547 | 1611 |
| swap-1 | 231 | 342 / 347 / 350 | 354 / 361 / 379 | 598 / 762 / 1206 | worker-10 | 922 | 1199 | 1249 |
| swap-2 | 210 | 250 / 258 / 260 | 263 / 272 / 299 | 424 / 554 / 757 | worker-10 | 823 | 1149 | 1217 |
| move-2gib | 0 | | | | | 27715 | 27999 | 28076 |

The last of a phase is often a new replica or group member that is catching up, which no cycle waits for.

## One connected graph

A cycle: milliseconds from the start of the tick until half, 90% and all of the machines had finished the phase.

| phase | machines | median tick | slowest 1% of ticks | most often last |
| --- | --- | --- | --- | --- |
| The gateway has a record to vote for | 24 | 10.8 / 16.5 / 18.2 | 13.9 / 23.0 / 27.6 | gateway-2, in 23% |
| Its vote is durable | 24 | 11.5 / 17.4 / 19.5 | 16.1 / 24.9 / 35.3 | gateway-2, in 23% |
| Sealed | 24 | 17.2 / 22.8 / 27.4 | 21.7 / 1978.4 / 9204.6 | gateway-2, in 17% |
| Steps of stage 1 | 296 | 21.3 / 26.9 / 32.9 | 23.5 / 34.7 / 900.8 | worker-269, in 10% |
| Steps of stage 2 | 60 | 26.2 / 31.8 / 35.9 | 30.0 / 41.1 / 57.3 | worker-11, in 10% |
| Steps of stage 3 | 301 | 30.3 / 35.9 / 47.4 | 34.7 / 46.6 / 1274.5 | worker-180, in 8% |
| Steps of stage 4 | 289 | 34.7 / 40.4 / 49.5 | 39.9 / 56.8 / 435.8 | worker-62, in 4% |
| Steps of stage 5 | 173 | 41.4 / 45.2 / 53.4 | 57.2 / 63.9 / 715.9 | worker-180, in 9% |
| The gateway has sent its commands | 24 | 49.2 / 52.6 / 60.5 | 66.3 / 1846.3 / 9344.9 | gateway-0, in 14% |
| The substation has its command | | 46.1 / 51.6 / 54.3 | 63.2 / 68.6 / 72.8 | sub-0232, in 9% |

The critical path: mean milliseconds until the first gateway sends the command. Slow cycles are the last of each late tick, or else of the slowest 1%.

| part | 100 median cycles | 13 slow cycles |
| --- | --- | --- |
| The input reaches a gateway | 8.0 | 8.6 |
| Declared link delays | 11.5 | 14.5 |
| Syncing a vote | 1.4 | 1.8 |
| Steps | 12.2 | 20.3 |
| Waiting for a missing input | 0.0 | 0.0 |
| Transit beyond those delays, and waiting for the receiver | 10.3 | 21.0 |
| Proposing and deciding | 0.1 | 1.7 |
| A ready fragment waits for its worker | 0.1 | 0.6 |
| Waiting for the own pipeline before hedging | 0.0 | 0.0 |
| A frame or command waits to be sent | 0.3 | 4.9 |
| Not in the traces | 0.0 | 0.0 |
| Total | 43.9 | 73.5 |
| The first four, which remain if nothing waits | 33.1 | |

Why the last were last: whom those slow cycles waited for longest.

| waited for | cycles | mean ms | mostly in | its stalls | its steal | its CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| worker-58 | 30% | 25.3 | Steps | 0.5% | 0.4% | 0.24 cores |
| sub-0239 | 15% | 10.6 | The input reaches a gateway | | | |
| worker-316 | 15% | 22.4 | Transit beyond those delays, and waiting for the receiver | 3.8% | 7.6% | 0.08 cores |
| gateway-0 | 7% | 25.0 | Proposing and deciding | 0.5% | 2.6% | 0.20 cores |
| worker-146 | 7% | 22.6 | Steps | 2.4% | 4.5% | 0.20 cores |

The nodes with work: the median one, and the 90th percentile. Nodes on one machine share its rows.

| measure | 301 workers | 24 gateways | leader |
| --- | --- | --- | --- |
| Computing: cores in user mode | 0.19; 0.25 | 0.08; 0.12 | 0.25 |
| Sending and receiving: cores in the kernel | 0.01; 0.02 | 0.04; 0.06 | 0.05 |
| Waiting for inputs: the rest of one core | 0.79; 0.82 | 0.88; 0.92 | 0.56 |
| Stalled: wake-ups over 1 ms late | 0.5%; 2.2% | 0.2%; 0.7% | 13.8% |
| Its machine is busy | 27%; 37% | 20%; 30% | 38% |
| Its machine waits for the disk | 0.0%; 0.0% | 0.8%; 1.4% | 0.0% |
| Its machine's time is stolen | 0.4%; 2.9% | 2.6%; 4.1% | 0.6% |
| Socket writes per second | 166; 473 | 1396; 1723 | 1905 |
| Its machine's packets per second, on its busiest interface | 310; 560 | 1825; 2532 | 5458 |
| Socket writes per group and tick | | 23.5; 24.7 | |
| Its machine's packets per group and tick | | 32.5; 40.9 | |

The changes: milliseconds from submission until half, 90% and all of the workers that had to prepare had finished the phase.

| change | workers | assignment received | assignment applied | prepared | last | committed | activated | applied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| swap-0 | 246 | 378 / 385 / 391 | 396 / 406 / 448 | 786 / 944 / 1303 | worker-29 | 1300 | 1548 | 1613 |
| swap-1 | 271 | 368 / 376 / 380 | 385 / 399 / 461 | 730 / 872 / 1508 | worker-19 | 1344 | 1599 | 1653 |
| swap-2 | 262 | 339 / 345 / 358 | 351 / 358 / 468 | 604 / 757 / 1561 | worker-372 | 1062 | 1349 | 1407 |

## What stands in the way

**The first swap of a connected graph has no margin.** Its slowest tick took 102 ms, and four more over 80. One tick that is 10 ms later would cost about 280 cycles, which is 2% of that window. The later swaps stayed under 81 ms, with more of the code compiled.
The wide-area component's workers still lose up to 18% of a second to [their quota](one-core-workers.md). With 468 workers, placement also chose 97 host lists instead of an even 100, which leaves 11.8 ms of margin instead of 13.3.

**The 41 misses** were three ticks of one region, two seconds into the transfer of the move. They waited for two of its workers, one of which had 14% steal time.

**A swap takes five to seven times its limit.** About 0.35 s pass until the workers have the assignment, 0.3 s until half of them are prepared, 0.3 to 0.6 s more until the commit, and 0.35 s after it. The move first waited 5 s for other replicas to leave its workers.

**The second target was not run.** A gateway's machine needs 0.6 cores for 100 ticks of a group per second here, and that network would give each of its 45 gateways 480.

## Faults

Every machine lost 0.1% of the packets that it sent.

| fault | missed |
| --- | --- |
| None, in the first 100 s | 0 |
| A gateway loses power as the move is submitted, and is restarted after 4 s | 0 |
| A worker loses power during the move, and is restarted after 5 s | 0 |
| East is cut off: the other sites | 95 of about 91,000 until the run ended 17 s later, or 0.1%. At most 13 of 267 in one tick, and 7 in the ticks of the cut itself |
| East's own substations | All. The links returned between 6 s before the end and 4 s after it, so the run does not show when east is on time again |

In a further run without packet loss, every node lost power, 14 s after the move. The processes were started again 9 s later.

| seconds after that start | event |
| --- | --- |
| 2 to 7 | The nodes listen |
| 9 | The first cycles are on time |
| 10 | The state of 2 GiB is loaded, in 6.6 s |
| 14 | All cycles are on time |

The clients then exceeded the request limit of three gateways. At 6 s, six host lists had only one worker up, so the leader lowered their quorum to it, until the others voted 3 to 8 s later.

## On one machine

[Performance](../docs/performance.md#under-stalls-on-one-machine) has the runs under stalls, with two seeds instead of three. The load with a silent substation in each group, at 60 Hz, is admitted, but no run showed that it misses nothing.
On six cores of a busy machine, one missed 418 of 102,600 cycles, with up to 16% steal time, and its slow cycles waited for the gateways. Two more had 9 to 40% steal time throughout, and missed 38 and 42%.
