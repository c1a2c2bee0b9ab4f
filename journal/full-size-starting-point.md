# Where the time went at full size, in release 0.1.0

These are the figures from which the work on stalling machines started. Models measured them on the build `4210232e`, with temporary trace points that [tracing](../docs/tracing.md) has since replaced.

## Method

The network had 400 substations and 2,400 components with three replicas, at 20 Hz with a deadline of 100 ms. It ran on 495 virtual machines in three sites, 5, 7 and 10 ms apart; 500 was the most that could be had.
Of the 480 workers, 420 got replicas. Six workers, the 12 gateways, the managers and the three load generators had two cores, and the other workers one. Each row is a single run, without packet loss or faults, and an independent checker found no violation in any.

The machines shared their hosts, and paid for their network tunnels with their own cores, so dedicated hardware would do better. Their floor, without the product:

| | timer lateness, p99.9 | round trip within a site, p99 |
| --- | --- | --- |
| 33 machines, without steal time | 0.6 ms | 3.1 ms |
| 495 machines | 33 ms | 13 ms |

## Against the limit

| run | machines | missed cycles | cycle p50; p99 | swap of 50 components | move of 2 GiB |
| --- | --- | --- | --- | --- | --- |
| The limit | | 0 | 33 ms | 0.25 s | |
| One region | 33 | 0 of 48,000 | 38.5; 44.7 ms | 1.1 to 1.6 s | 15 s |
| All 20 regions | 495 | 20.3%, and 5 to 42% by region | 76; 180 ms | 8.2 to 9.0 s | 65 s |
| The same as one connected graph, with an input wait of 30 ms | 495 | 84% | 129; 453 ms | 6.1 to 7.9 s | |
| The half of the machines with the least steal, as 120 busy workers and 60 gateways, with an input wait of 22 ms | 243 | 2.3% | 69; 116 ms | 5.5 to 7.0 s | |

Both limits are calculated. A cycle needs 7 ms for its inputs to reach the proposer, 6 to 11 ms for sealing, 8 ms of steps spread over seven workers, four hops of 1 ms, and 5 to 7 ms for the second copy of its command.
A swap needs three commits of the managers' log, two hops between sites, 25 ms of rehearsal and three ticks for the activation.

## The phases of a cycle

Milliseconds from the start of the tick until that share of the machines had finished, in the median tick.

| phase | 33 machines | 495: half | 90% | all | 90%, in the slowest 1% of ticks |
| --- | --- | --- | --- | --- | --- |
| The proposer has every input | 7.6 | 18 | 45 | 49 | 99 |
| Sealed | 15.7 | 37 | 69 | 110 | 173 |
| The steps before the estimator | 18.9 | 39 | 65 | 166 | 148 |
| The estimator | 24.3 | 55 | 96 | over 2,000 | 187 |
| The steps after it | 29.9 | 68 | 114 | over 2,000 | 204 |
| The substation has its command | 38.4 | 77 | 109 | 148 | 198 |

The two values over 2,000 are new replicas of the move, which were catching up.

## What the machines did

| cores of the median machine | in the node | in the kernel and tunnels | stolen | waiting for the disk | idle |
| --- | --- | --- | --- | --- | --- |
| Worker, of 1 | 0.18, with 0.11 of steps | 0.18 | 0.06, and 0.20 at p90 | 0 | 0.58 |
| Gateway, of 2 | 0.28 | 0.68, at 6,900 packets/s | 0.27, and 0.69 at p90 | 0.06 | 0.71 |
| Leader, of 2 | 0.47 | 0.65, at 7,000 packets/s | up to 0.24 | 0 | over 0.6 |

A gateway sent 69 packets per group and tick.

**Why the last were last.** They were the slower machines, and the others waited for them. They had no more work: at p99, a ready fragment was queued for under 0.1 ms.
During the last 17 s, one worker with 54% steal time finished last in every third tick, while 60 workers had nothing to do. The proposer changed in 16% of the ticks.
One proposal in ten waited until the end of the input wait, and one delayed input in ten missed it.

The machines mostly waited, so the remedy is in how they coordinate: no cycle may depend on one machine being quick.

## The phases of a swap of 50 components

Milliseconds from the submission of the second swap, which gave 399 workers a new assignment.

| phase | 33 machines | 495 machines |
| --- | --- | --- |
| Planned and logged | 102 | 775 |
| The assignment is applied: half, 90%, all | 137, 142, 145 | 1,040, 1,077, 1,480 |
| First reported as prepared: half, 90%, all | 814, 917, 1,136 | 1,968, 2,641, 5,274 |
| Committed | 1,182 | 8,048 |
| Applied | 1,494 | 8,464 |

The 2.8 s between the last report and the commit match the timeout for stragglers.

## Faults

| fault | 33 machines, with 0.1% packet loss | 495 machines |
| --- | --- | --- |
| Power loss of a gateway, and then of a busy worker, each during a swap | No missed cycle in those swaps | Hidden by the other misses |
| One site cut off for 12 or 15 s | The other sites missed 89 cycles, about 3% | They missed about 95% |
| Power loss of every node | The nodes returned in 8 s. The replay started from an old checkpoint, and no command was on time when the load ended 23 s later | The nodes returned in 7 to 24 s, and the earlier miss rate after 31 s |

The power losses did drop unsynced writes. Nothing that had been acknowledged was lost.
