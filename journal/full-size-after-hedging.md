# Where the time goes at full size, with hedged frames and leaderless sealing

## Questions

[Release 0.1.0](full-size-starting-point.md) missed a fifth of its cycles on 495 machines. Hedged frames, sealing without a leader, the new placer and the optimizing compiler have since run only on one machine.

1. On 37 machines, one region in three sites: do nodes with one core start and run well? Do the other sites miss nothing while one is cut off? Does a power loss cost a cycle? One machine cannot say, because its nodes share cores, clock and page cache.
2. On about 500 machines: how many cycles are still late, in which phase, and behind which machines? How long does a machine stay slow? Only hundreds of machines have the stalls, and the leader's load, of the real job.
3. After those runs, on 37 machines again: is a worker with one core better off without real-time scheduling? And do faults still make lateness circulate, now that delayed inputs are decided apart?

## Method

The scenarios, the three sites and the machines' sizes are those of the [starting point](full-size-starting-point.md#method): 480 workers, 12 gateways, 3 managers, 3 load generators and a time server. 600 machines were not requested, because 500 had been the limit.
The build is the commit "Move the known issues to their own page". Each figure is from one run, and the independent checker found no violation in any. The traces count each packet on three interfaces, so their packet rows are left out.

| floor, without the product, ms | 37 machines | 499 machines | the release's 495 |
| --- | --- | --- | --- |
| Timer lateness, p99.9 | 11.7 | 11.9 | 33 |
| Round trip within a site, p50; p99 | 3.1; 22.9 | 2.7; 12.4 | p99 13 |
| A gateway's fsync, p50; p99 | 1.1; 19.1 | 0.8; 8.0 | |
| Steal time of the busy workers under load, median; p90 | 11%; 24% | 7%; 23% | 6%; 20% |

The timers were better than the release's, so a part of the gain may be the machines'.

| run | machines | missed | worst change | cycle p50; p99 | swaps of 50 | move of 2 GiB |
| --- | --- | --- | --- | --- | --- | --- |
| The limit | | 0 | 0 | 33 ms | 0.25 s | |
| One region | 37 | 5.0% | 2,386 | 50; 147 ms | 1.2 to 1.6 s | 208 s |
| All 20 regions | 499 | 0.71% | 3,341 | 55; 95 ms | 2.2 to 3.6 s | 40 s |
| One connected graph | 499 | 43% | 22,899 | 93; 459 ms | 3.6 to 5.9 s | |

## Twenty regions

A cycle: milliseconds from the start of the tick until half, 90% and all of the machines had finished the phase.

| phase | machines | median tick | slowest 1% of ticks | most often last |
| --- | --- | --- | --- | --- |
| The gateway has a record to vote for | 12 | 11.6 / 18.2 / 32.7 | 45.6 / 71.7 / 304.6 | gateway-4, in 60% |
| Its vote is durable | 12 | 13.1 / 23.7 / 47.9 | 46.8 / 89.2 / 385.1 | gateway-4, in 64% |
| Sealed | 12 | 19.9 / 28.5 / 51.0 | 53.2 / 108.5 / 434.8 | gateway-4, in 57% |
| Steps of stage 1 | 420 | 25.1 / 32.0 / 157.7 | 47.9 / 67.4 / 1228.0 | worker-169, in 12% |
| Steps of stage 2 | 60 | 34.5 / 43.6 / 81.2 | 59.4 / 80.1 / 9636.4 | worker-19, in 13% |
| Steps of stage 3 | 420 | 43.2 / 54.4 / 189.6 | 67.5 / 91.7 / 1172.6 | worker-169, in 12% |
| Steps of stage 4 | 420 | 44.4 / 55.9 / 194.6 | 68.8 / 93.0 / 1082.4 | worker-169, in 12% |
| The gateway has sent its commands | 12 | 64.0 / 78.3 / 95.9 | 98.2 / 172.1 / 466.1 | gateway-4, in 54% |
| The substation has its command | | 54.4 / 63.9 / 78.0 | 80.4 / 105.6 / 170.7 | sub-0274, in 3% |

The critical path: mean milliseconds until the first gateway sends the command. Slow cycles are the last of each late tick, or else of the slowest 1%.

| part | 22 median cycles | 22 slow cycles |
| --- | --- | --- |
| The input reaches a gateway | 8.7 | 7.2 |
| Declared link delays | 13.1 | 13.9 |
| Syncing a vote | 2.2 | 1.7 |
| Steps | 9.6 | 22.9 |
| Waiting for a missing input | 0.0 | 9.1 |
| Transit beyond those delays, and waiting for the receiver | 16.5 | 66.9 |
| Proposing and deciding | 0.2 | 3.8 |
| A ready fragment waits for its worker | 0.0 | 0.0 |
| Waiting for the own pipeline before hedging | 0.0 | 1.5 |
| A frame or command waits to be sent | 0.0 | 2.9 |
| Not in the traces | 0.0 | 0.0 |
| Total | 50.3 | 129.7 |
| The first four, which remain if nothing waits | 33.6 | |

Why the last were last: whom those slow cycles waited for longest.

| waited for | cycles | mean ms | mostly in | its stalls | its steal | its CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| worker-152 | 9% | 38.6 | Transit beyond those delays, and waiting for the receiver | 9.3% | 16.2% | 0.15 cores |
| worker-348 | 9% | 109.2 | Transit beyond those delays, and waiting for the receiver | 10.1% | 19.4% | 0.16 cores |
| gateway-4 | 4% | 120.4 | Proposing and deciding | 40.2% | 50.7% | 0.22 cores |
| worker-135 | 4% | 43.4 | Transit beyond those delays, and waiting for the receiver | 8.9% | 15.0% | 0.15 cores |
| worker-150 | 4% | 61.4 | Transit beyond those delays, and waiting for the receiver | 4.8% | 9.9% | 0.15 cores |

The nodes with work: the median one, and the 90th percentile. Nodes on one machine share its rows.

| measure | 420 workers | 12 gateways | leader |
| --- | --- | --- | --- |
| Computing: cores in user mode | 0.14; 0.23 | 0.11; 0.12 | 0.22 |
| Sending and receiving: cores in the kernel | 0.01; 0.02 | 0.07; 0.08 | 0.06 |
| Waiting for inputs: the rest of one core | 0.80; 0.85 | 0.75; 0.82 | 0.46 |
| Stalled: wake-ups over 1 ms late | 3.0%; 12.9% | 3.4%; 12.1% | 25.8% |
| Its machine is busy | 30%; 44% | 34%; 37% | 39% |
| Its machine waits for the disk | 0.0%; 0.0% | 1.1%; 1.2% | 0.0% |
| Its machine's time is stolen | 6.8%; 23.3% | 13.4%; 23.1% | 7.9% |
| Socket writes per second | 134; 842 | 3674; 3883 | 3326 |
| Socket writes per group and tick | | 36.7; 38.8 | |

The changes: milliseconds from submission until half, 90% and all of the workers that had to prepare had finished the phase.

| change | workers | assignment received | assignment applied | prepared | last | committed | activated | applied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| swap-0 | 315 | 602 / 608 / 685 | 610 / 624 / 1816 | 1484 / 2004 / 3180 | worker-62 | 3202 | 3446 | 3614 |
| swap-1 | 321 | 413 / 456 / 525 | 424 / 470 / 1660 | 1072 / 1402 / 2268 | worker-379 | 2031 | 2299 | 2430 |
| swap-2 | 333 | 268 / 274 / 712 | 275 / 295 / 1266 | 931 / 1234 / 2656 | worker-422 | 1906 | 2149 | 2240 |
| move-2gib | 0 | | | | | 39550 | 39799 | 39985 |

## One connected graph

A cycle: milliseconds from the start of the tick until half, 90% and all of the machines had finished the phase.

| phase | machines | median tick | slowest 1% of ticks | most often last |
| --- | --- | --- | --- | --- |
| The gateway has a record to vote for | 12 | 15.1 / 39.3 / 62.4 | 80.4 / 178.7 / 462.1 | gateway-4, in 53% |
| Its vote is durable | 12 | 17.8 / 44.5 / 86.2 | 82.0 / 196.9 / 529.8 | gateway-4, in 59% |
| Sealed | 12 | 25.4 / 52.3 / 118.5 | 101.0 / 252.7 / 611.2 | gateway-4, in 58% |
| Steps of stage 1 | 420 | 26.9 / 39.7 / 297.0 | 96.8 / 147.2 / 4130.8 | worker-344, in 20% |
| Steps of stage 2 | 60 | 37.2 / 56.7 / 123.8 | 98.3 / 160.6 / 1595.0 | worker-38, in 23% |
| Steps of stage 3 | 420 | 44.4 / 66.3 / 355.6 | 112.2 / 168.9 / 4199.4 | worker-344, in 20% |
| Steps of stage 4 | 243 | 49.4 / 97.8 / 280.4 | 128.7 / 437.3 / 3480.3 | worker-296, in 15% |
| Steps of stage 5 | 180 | 98.4 / 108.9 / 228.7 | 438.7 / 448.1 / 1002.2 | worker-422, in 22% |
| Steps of stage 6 | 114 | 98.5 / 110.3 / 318.4 | 440.0 / 448.6 / 4121.7 | worker-344, in 37% |
| The gateway has sent its commands | 12 | 118.7 / 149.1 / 190.4 | 476.5 / 636.6 / 722.5 | gateway-4, in 43% |
| The substation has its command | | 105.2 / 114.8 / 139.2 | 447.5 / 460.3 / 594.8 | sub-0058, in 17% |

The critical path: mean milliseconds until the first gateway sends the command. Slow cycles are the last of each late tick, or else of the slowest 1%.

| part | 20 median cycles | 20 slow cycles |
| --- | --- | --- |
| The input reaches a gateway | 7.0 | 6.4 |
| Declared link delays | 21.6 | 22.3 |
| Syncing a vote | 3.5 | 4.9 |
| Steps | 11.5 | 15.0 |
| Waiting for a missing input | 4.5 | 4.5 |
| Transit beyond those delays, and waiting for the receiver | 68.7 | 130.3 |
| Proposing and deciding | 0.6 | 0.3 |
| A ready fragment waits for its worker | 0.0 | 0.3 |
| Waiting for the own pipeline before hedging | 0.0 | 1.6 |
| A frame or command waits to be sent | 2.5 | 7.8 |
| Not in the traces | 0.0 | 0.0 |
| Total | 119.9 | 193.4 |
| The first four, which remain if nothing waits | 43.6 | |

Why the last were last: whom those slow cycles waited for longest.

| waited for | cycles | mean ms | mostly in | its stalls | its steal | its CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| worker-343 | 25% | 182.4 | Transit beyond those delays, and waiting for the receiver | 36.5% | 50.9% | 0.18 cores |
| worker-344 | 15% | 66.0 | Transit beyond those delays, and waiting for the receiver | 48.2% | 58.9% | 0.20 cores |
| gateway-4 | 5% | 50.8 | Syncing a vote | 45.0% | 52.1% | 0.27 cores |
| gateway-7 | 5% | 15.3 | Transit beyond those delays, and waiting for the receiver | 10.5% | 24.7% | 0.20 cores |
| worker-18 | 5% | 30.6 | A frame or command waits to be sent | 3.0% | 7.4% | 0.23 cores |

The nodes with work: the median one, and the 90th percentile. Nodes on one machine share its rows.

| measure | 420 workers | 12 gateways | leader |
| --- | --- | --- | --- |
| Computing: cores in user mode | 0.16; 0.20 | 0.14; 0.17 | 0.24 |
| Sending and receiving: cores in the kernel | 0.02; 0.02 | 0.08; 0.10 | 0.06 |
| Waiting for inputs: the rest of one core | 0.78; 0.83 | 0.71; 0.78 | 0.44 |
| Stalled: wake-ups over 1 ms late | 3.0%; 15.5% | 5.9%; 23.6% | 25.8% |
| Its machine is busy | 35%; 45% | 44%; 47% | 40% |
| Its machine waits for the disk | 0.0%; 0.0% | 1.3%; 1.6% | 0.0% |
| Its machine's time is stolen | 6.3%; 25.5% | 13.9%; 38.0% | 9.0% |
| Socket writes per second | 194; 810 | 3733; 3940 | 3370 |
| Socket writes per group and tick | | 37.4; 39.4 | |

The changes: milliseconds from submission until half, 90% and all of the workers that had to prepare had finished the phase.

| change | workers | assignment received | assignment applied | prepared | last | committed | activated | applied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| swap-0 | 390 | 469 / 483 / 562 | 483 / 505 / 2399 | 1839 / 2032 / 6159 | worker-86 | 5238 | 5497 | 5851 |
| swap-1 | 339 | 427 / 435 / 596 | 437 / 464 / 1508 | 1249 / 1471 / 5356 | worker-86 | 4482 | 4749 | 5070 |
| swap-2 | 367 | 421 / 426 / 572 | 430 / 461 / 2794 | 1341 / 1569 / 6353 | worker-296 | 3184 | 3449 | 3643 |

## Why the last were last

These counts are from 2,500 late and 1,500 random critical paths of each run.

- **Sealing took more than one round.** 93% of all cycles of the 20 regions had one vote on their path, but only 38% of the late ones. A tick with a missing input was sealed at 55 to 82 ms instead of 20, and the rest of a cycle takes 35.
- **Lateness circulated.** An estimator's late output made the next tick wait out `input_wait_ms`, which made that tick's estimator late. On 37 machines, one gateway's power loss thus cost 96% of all cycles for 11 s, and the other sites missed 80% while north was cut off.
  [Delayed inputs are now decided apart](delayed-inputs-apart.md).
- **Two replicas of one fragment were slow.** In the connected graph every command waits for every first-stage fragment. Two workers with 51 and 59% steal time held the same ones, and 31% of the late cycles waited for them, while 60 workers were idle.
  A wrong guess was that hedging came too late: 92% of the frames between workers already had three publishers, and it was the receiver that stalled.
- **The load generators stalled.** Each feeds a third of every group, so its delay makes all groups' ticks incomplete. The six seconds in which one sent late have 2,650 of the 6,807 misses.
- **The move waited for its slowest destination.** On 37 machines, one with 55% steal time took 200 s, and the other two 30 and 50 s.

How long a machine stays slow, in windows of 10 s:

| | p25, p50, p75, p90, p99 | correlation after 10, 20, 30 and 60 s |
| --- | --- | --- |
| Steal time of busy workers, % | 1, 4, 13, 30, 58 | 0.83, 0.67, 0.57, 0.52 |
| Their mean wake-up, ms | 0.08, 0.13, 0.30, 0.79, 2.8 | 0.75, 0.63, 0.58, 0.53 |
| That of idle workers, ms | 0.17, 0.30, 0.67, 1.1, 2.2 | 0.63, 0.33, 0.26, 0.07 |

The wake-up probe understates: at 50% steal time its mean is only 2 ms, but frames to such a worker took 50 to 300 ms.

## Every worker connected to every other

To fill its snapshot archive, a worker listed every other worker's archive at its first start, and again every five minutes. The one worker that was inspected had 1,150 TLS connections.
After 75 s, the nodes were not all up, and the median worker had used 24 s of CPU time. Outside its process, an idle worker's machine then used 0.11 cores, against 0.02 among 37 machines; the likely cause is the keepalives of those connections and of their tunnels.

The leader's poll now says that a cluster has never had a network, in which case there is nothing to copy. The first attempt read that from the assignment, but none is sent before the first change.
The periodic pass asks only workers with which the process has shared a component. So after a restart, it no longer finds a snapshot whose only copy is on a former host; that needs the loss of two other disks. A new disk still asks everyone, and those connections stay open.

## Faults on 37 machines

The second build is the commit "Count steal time as a node's delay", without real-time scheduling [on one core](real-time-scheduling.md#one-core). Its workers had less steal time, 1% in the median, and its gateways 10%.

| missed cycles | first build | second build |
| --- | --- | --- |
| A gateway loses power; it is restarted after 4 s | 4,286 in 11 s | 268 in 2 s |
| A busy worker loses power | 0 | 0 |
| East is cut off for 12 s: the other sites, of 3,360 | 194, and 175 after its return | 568, and 62 after its return |
| North is cut off for 12 s: the other sites, of 3,120 | 2,532 | 1,300 |

The aim for the last two rows is 0. In the second build, most misses of the cut of east fell into the 3.3 s in which the silent substations were still waited for: 40 ms and two rounds leave too little for the workers.
The cut of north stopped all commands for 5 s, because the replicas in east were still copying 2 GiB after their own cut. `status` had called the region healthy, because it counted the old and the new host of one replica as two.

[The next runs](full-size-with-relocation.md) have the remedies for these findings.
