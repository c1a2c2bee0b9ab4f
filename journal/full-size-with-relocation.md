# Where the time goes at full size, when work leaves slow machines

## Question

Since [the previous runs](full-size-after-hedging.md), replicas and groups leave slow machines, delayed inputs are decided apart, and a change costs only what it edits. How many cycles do the 20 regions and the connected graph still miss?
And what do 0.1% packet loss, a power loss and a lost site cost at that size?

## Method

The method and the count of machines, 499, are those of the previous runs, but the machines are others. The build is the commit "Stop waiting for a lost site within a few ticks". Each row is one run, and the independent checker found no violation in any. None is within the limit of 0.1% in every window.

Without the product, a timer was 4.3 ms late at p99 and 63 ms at p99.9. A round trip within a site took 2.3 ms, and 12 ms at p99; an fsync 0.8 and 3.7 ms.
Under load, the median worker had 1.5% steal time, against 7% before. Idle workers had 3%, against 9%, so the hosts were quieter, or less loaded by this build. The runs cannot separate that from the remedies, nor one remedy from another.

| run | missed | in each swap; in the move | p50; p99; p99.9, ms | swaps, s | move of 2 GiB, s |
| --- | --- | --- | --- | --- | --- |
| The limit | 0 | 0 | 33 | 0.25 | |
| 20 regions | 1,111 of 960,000, or 0.12% | 1, 0, 0; 969 | 43; 68; 107 | 1.7 to 1.8 | 85 |
| One connected graph | 3,928 of 520,000, or 0.76% | 2,441, 399, 835 | 53; 96; 143 | 1.7 to 2.5 | |
| The same, with real-time scheduling on one core | 2,695, or 0.52% | 6, 5, 0 | 60; 94; 163 | 1.3 to 2.1 | |
| 20 regions, with packet loss and faults | [Below](#faults) | 0, 42, 0; 0 | 42 | 1.6 to 1.9 | 20 |

All nodes were up 10 s after their start, instead of over 75 s, and an idle worker's machine used 0.01 cores outside its process, instead of 0.11. The rig's median collection pause fell from 16 to 2.4 ms, and the misses no longer coincide with late inputs.

## Twenty regions

A cycle: milliseconds from the start of the tick until half, 90% and all of the machines had finished the phase.

| phase | machines | median tick | slowest 1% of ticks | most often last |
| --- | --- | --- | --- | --- |
| The gateway has a record to vote for | 12 | 14.5 / 20.1 / 24.8 | 23.5 / 56.1 / 172.2 | gateway-1, in 20% |
| Its vote is durable | 12 | 16.3 / 23.0 / 37.7 | 26.7 / 76.9 / 264.4 | gateway-1, in 31% |
| Sealed | 12 | 22.1 / 27.8 / 59.7 | 48.8 / 6956.3 / 9410.7 | gateway-1, in 36% |
| Steps of stage 1 | 438 | 23.5 / 28.5 / 52.7 | 29.8 / 65.5 / 1079.2 | worker-298, in 2% |
| Steps of stage 2 | 124 | 29.8 / 35.0 / 53.2 | 36.4 / 72.4 / 9631.8 | worker-4, in 9% |
| Steps of stage 3 | 438 | 35.6 / 41.6 / 72.6 | 42.7 / 79.1 / 1223.2 | worker-105, in 2% |
| Steps of stage 4 | 232 | 36.7 / 42.4 / 63.4 | 43.5 / 80.4 / 1240.1 | worker-298, in 4% |
| The gateway has sent its commands | 12 | 48.6 / 54.8 / 76.4 | 86.8 / 8323.5 / 9733.2 | gateway-1, in 30% |
| The substation has its command | | 43.2 / 50.0 / 55.4 | 52.5 / 88.5 / 104.7 | sub-0251, in 4% |

The critical path: mean milliseconds until the first gateway sends the command. Slow cycles are the last of each late tick, or else of the slowest 1%.

| part | 100 median cycles | 35 slow cycles |
| --- | --- | --- |
| The input reaches a gateway | 8.2 | 6.8 |
| Declared link delays | 10.0 | 21.3 |
| Syncing a vote | 1.3 | 19.9 |
| Steps | 10.3 | 12.6 |
| Waiting for a missing input | 0.0 | 6.9 |
| Transit beyond those delays, and waiting for the receiver | 7.2 | 37.4 |
| Proposing and deciding | 0.3 | 1.9 |
| A ready fragment waits for its worker | 2.4 | 4.9 |
| Waiting for the own pipeline before hedging | 0.0 | 0.7 |
| A frame or command waits to be sent | 0.0 | 0.0 |
| Not in the traces | 0.0 | 5.2 |
| Total | 39.7 | 117.6 |
| The first four, which remain if nothing waits | 29.8 | |

Why the last were last: whom those slow cycles waited for longest.

| waited for | cycles | mean ms | mostly in | its stalls | its steal | its CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| gateway-2 | 42% | 47.9 | Transit beyond those delays, and waiting for the receiver | 12.1% | 21.6% | 0.18 cores |
| gateway-0 | 14% | 28.9 | Transit beyond those delays, and waiting for the receiver | 14.9% | 22.8% | 0.15 cores |
| gateway-3 | 11% | 34.7 | Syncing a vote | 5.7% | 13.6% | 0.17 cores |
| gateway-7 | 5% | 23.7 | Syncing a vote | 14.5% | 26.8% | 0.12 cores |
| unknown | 2% | 0.0 | Not in the traces | | | |

The nodes with work: the median one, and the 90th percentile. Nodes on one machine share its rows.

| measure | 439 workers | 12 gateways | leader |
| --- | --- | --- | --- |
| Computing: cores in user mode | 0.15; 0.21 | 0.11; 0.14 | 0.30 |
| Sending and receiving: cores in the kernel | 0.01; 0.01 | 0.06; 0.07 | 0.06 |
| Waiting for inputs: the rest of one core | 0.81; 0.87 | 0.76; 0.87 | 0.42 |
| Stalled: wake-ups over 1 ms late | 2.0%; 7.0% | 4.9%; 14.9% | 22.0% |
| Its machine is busy | 21%; 30% | 28%; 35% | 43% |
| Its machine waits for the disk | 0.0%; 0.0% | 1.2%; 2.1% | 0.0% |
| Its machine's time is stolen | 1.5%; 4.5% | 7.5%; 26.8% | 10.8% |
| Socket writes per second | 101; 275 | 2102; 3130 | 1855 |
| Its machine's packets per second, on its busiest interface | 177; 406 | 2791; 4066 | 5415 |
| Socket writes per group and tick | | 19.6; 21.8 | |
| Its machine's packets per group and tick | | 26.4; 40.0 | |

The changes: milliseconds from submission until half, 90% and all of the workers that had to prepare had finished the phase.

| change | workers | assignment received | assignment applied | prepared | last | committed | activated | applied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| swap-0 | 236 | 430 / 434 / 444 | 445 / 457 / 545 | 730 / 899 / 1405 | worker-353 | 1266 | 1597 | 1679 |
| swap-1 | 247 | 448 / 464 / 470 | 460 / 482 / 593 | 669 / 843 / 1867 | worker-364 | 1397 | 1699 | 1804 |
| swap-2 | 242 | 315 / 322 / 327 | 326 / 342 / 514 | 511 / 718 / 1760 | worker-259 | 1311 | 1649 | 1722 |
| move-2gib | 0 | | | | | 84353 | 84649 | 84724 |

The last of a phase is often a new replica or group member that is catching up, which no cycle waits for.

## One connected graph

A cycle: milliseconds from the start of the tick until half, 90% and all of the machines had finished the phase.

| phase | machines | median tick | slowest 1% of ticks | most often last |
| --- | --- | --- | --- | --- |
| The gateway has a record to vote for | 11 | 10.5 / 18.3 / 19.6 | 21.7 / 26.7 / 52.0 | gateway-2, in 39% |
| Its vote is durable | 11 | 11.4 / 19.5 / 21.7 | 23.6 / 32.2 / 76.0 | gateway-2, in 30% |
| Sealed | 11 | 18.2 / 25.3 / 64.0 | 32.0 / 5591.0 / 9826.6 | gateway-2, in 32% |
| Steps of stage 1 | 441 | 22.5 / 27.8 / 193.4 | 27.9 / 41.1 / 1691.7 | worker-462, in 5% |
| Steps of stage 2 | 113 | 28.8 / 34.3 / 49.1 | 34.2 / 48.5 / 1006.0 | worker-0, in 10% |
| Steps of stage 3 | 441 | 33.2 / 39.3 / 154.4 | 38.5 / 53.5 / 1585.7 | worker-395, in 5% |
| Steps of stage 4 | 441 | 37.5 / 46.6 / 123.0 | 44.5 / 90.9 / 1483.6 | worker-395, in 5% |
| Steps of stage 5 | 208 | 46.3 / 52.0 / 71.2 | 91.6 / 100.6 / 1416.0 | worker-273, in 3% |
| Steps of stage 6 | 199 | 47.3 / 52.6 / 75.5 | 92.5 / 102.6 / 1619.8 | worker-395, in 7% |
| The gateway has sent its commands | 11 | 57.8 / 69.9 / 815.5 | 103.3 / 9198.6 / 9961.5 | gateway-5, in 30% |
| The substation has its command | | 54.3 / 58.4 / 63.0 | 96.3 / 104.1 / 116.5 | sub-0019, in 24% |

The critical path: mean milliseconds until the first gateway sends the command. Slow cycles are the last of each late tick, or else of the slowest 1%.

| part | 96 median cycles | 36 slow cycles |
| --- | --- | --- |
| The input reaches a gateway | 8.2 | 6.2 |
| Declared link delays | 15.7 | 12.5 |
| Syncing a vote | 1.9 | 1.8 |
| Steps | 14.6 | 49.8 |
| Waiting for a missing input | 0.3 | 0.8 |
| Transit beyond those delays, and waiting for the receiver | 13.1 | 24.6 |
| Proposing and deciding | 0.1 | 0.4 |
| A ready fragment waits for its worker | 0.9 | 13.2 |
| Waiting for the own pipeline before hedging | 0.1 | 0.7 |
| A frame or command waits to be sent | 0.1 | 0.8 |
| Not in the traces | 0.0 | 0.0 |
| Total | 54.9 | 110.8 |
| The first four, which remain if nothing waits | 40.3 | |

Why the last were last: whom those slow cycles waited for longest.

| waited for | cycles | mean ms | mostly in | its stalls | its steal | its CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| worker-67 | 55% | 70.5 | Steps | 5.8% | 3.4% | 0.23 cores |
| worker-335 | 16% | 66.6 | Steps | 5.2% | 2.8% | 0.21 cores |
| worker-66 | 16% | 116.5 | Steps | 4.1% | 2.9% | 0.12 cores |
| gateway-3 | 2% | 35.2 | Syncing a vote | 3.3% | 9.1% | 0.20 cores |
| worker-12 | 2% | 25.2 | Transit beyond those delays, and waiting for the receiver | 1.4% | 1.1% | 0.24 cores |

The nodes with work: the median one, and the 90th percentile. Nodes on one machine share its rows.

| measure | 441 workers | 11 gateways | leader |
| --- | --- | --- | --- |
| Computing: cores in user mode | 0.17; 0.22 | 0.12; 0.16 | 0.33 |
| Sending and receiving: cores in the kernel | 0.01; 0.02 | 0.06; 0.08 | 0.07 |
| Waiting for inputs: the rest of one core | 0.79; 0.85 | 0.80; 0.83 | 0.24 |
| Stalled: wake-ups over 1 ms late | 2.4%; 7.9% | 1.4%; 4.2% | 36.1% |
| Its machine is busy | 24%; 33% | 30%; 37% | 46% |
| Its machine waits for the disk | 0.0%; 0.0% | 1.2%; 2.2% | 0.1% |
| Its machine's time is stolen | 1.7%; 5.7% | 7.6%; 9.2% | 17.6% |
| Socket writes per second | 119; 451 | 2349; 3004 | 1958 |
| Its machine's packets per second, on its busiest interface | 240; 607 | 3040; 3931 | 5695 |
| Socket writes per group and tick | | 20.9; 21.6 | |
| Its machine's packets per group and tick | | 27.4; 28.1 | |

The changes: milliseconds from submission until half, 90% and all of the workers that had to prepare had finished the phase.

| change | workers | assignment received | assignment applied | prepared | last | committed | activated | applied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| swap-0 | 293 | 389 / 394 / 398 | 405 / 415 / 501 | 1154 / 1235 / 2204 | worker-67 | 2116 | 2397 | 2464 |
| swap-1 | 250 | 316 / 323 / 330 | 331 / 345 / 388 | 645 / 759 / 1741 | worker-462 | 1377 | 1649 | 1717 |
| swap-2 | 275 | 424 / 433 / 437 | 438 / 453 / 656 | 994 / 1035 / 2331 | worker-462 | 1916 | 2199 | 2259 |

## What stands in the way

**Two slow gateways in one group.** 943 of the 20 regions' 1,111 misses fell into ten seconds, nearly all in three regions. 94% of the late cycles waited for a gateway, and 76% for `gateway-2` or `gateway-0`, which then had about 20% and over 50% steal time.
Two thirds of them needed three or four votes. The leader had called `gateway-0` slow 11 s earlier, but started no change of members between seconds 28 and 120; why was not examined. None of the 12 gateways is a spare. The move only happened to be under way.

**Swaps on a worker with one core.** 94% of the connected graph's misses were in its three swaps, and 94% of its late cycles waited for one of three workers. Their event loops were runnable, but not running, for a quarter to a third of the time, and a fragment of 4 ms took up to 85.
Their compilers used under a tenth of the core, so the likely competitor is the machine's tunnel, which has a nice value of -10.
With real-time scheduling, which `-XX:ActiveProcessorCount=2` turned on, the swaps missed 11 cycles. But 2,684 were missed between them, mostly in transit to two workers, the median cycle took 7 ms longer, and workers [spun](real-time-scheduling.md#one-core) eight times instead of never.
So neither policy is right there, and nice values remain. A negative nice value for the event loop was not tried.

**Relocation does not settle.** In three minutes of the 20 regions, the leader proposed 534 moves of a worker's replicas and about 30 changes of a group's members. Placement used 300 workers, and 439 ran steps in the measured period. Some proposals left a worker for a lateness of 0.5 ms, and moved other replicas onto it within 30 s.
The leader is now the busiest node: its event loop runs for 19% of the time and waits for a core for 17%.

**The move waits for its slowest destination.** It took 85 s behind one with 35% steal time, and 20 s in the run with faults.

**A swap takes seven times its limit.** About 0.4 s pass until the workers have the assignment, 0.2 to 0.8 s until half of them are prepared, 0.5 to 1 s more until the commit, and 0.4 s after it.

## Faults

Every machine lost 0.1% of the packets that it sent.

| fault | missed |
| --- | --- |
| None, in the other 96 s | 2 |
| A gateway loses power during a swap, and is restarted after 4 s | 42 at the loss, and 100 at its return |
| A worker loses power, and is restarted after 4 s | 0 |
| East is cut off for about 14 s: the other sites | 1.1% during the cut; 957, or 0.8%, until east was back on time. The release missed about 95% |
| East's own substations | All, for 20 s, so for about 6 s after the links had returned |

That build stopped waiting for a lost site's substations after 0.3 s. The rule has since been removed, because it could refuse a timely input, so the other sites will miss more.
Without it, they missed 62% for the first 3.3 s [on 37 machines](full-size-after-hedging.md#faults-on-37-machines).

After its return, east's client exceeded two gateways' request limit three times. Power loss of every node was not repeated.
