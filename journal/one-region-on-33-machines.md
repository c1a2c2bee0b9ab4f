# One region on 33 machines

## Question

Do the other sites miss nothing while one is cut off, and when it returns? Is a swap of 50 components applied within 0.6 s? Are cycles on time 20 s after a power loss of every node, at the worst moment between checkpoints?
One machine cannot answer that: its processes share a page cache that survives them, and a returning site competes for the cores and the disk of the others. One region of 20 substations on 33 machines is the smallest load with three sites and a state of 2 GiB.

## Method

One run of 330 s on 27 workers, 3 gateways and 3 managers, with a load generator in each site. The build is the commit "Read a key and its certificate from the same generation". Three swaps came first, then a cut of each site for 15 s, and then three power losses.
The independent checker found no violation. The median worker had 0.7% steal time, and the gateways 0.2, 4 and 11%. Without the product, a timer was 0.9 ms late at p99, a round trip within a site took 2.2 and 8.4 ms at p50 and p99, and an fsync 0.8 and 2.9 ms.

| measure | aim | result |
| --- | --- | --- |
| Missed by the other sites, of about 4,000, while east, south or north is cut off | 0 | **18, 0, 18** |
| Missed by them after its return | 0 | 0, 0, 0 |
| The returning site's own substations are on time again | | Within 0.4 s |
| A swap of 50; none missed a cycle | 0.6 s | **0.96, 0.76, 0.70 s** |
| From the start of the processes until every cycle is on time, if power failed 2.0, 6.1 and 10.6 s after the last usable checkpoint's tick | 20 s | 11.2, 13.9, 17.3 s |

`plan` expects 18.1 s for the last row. The third loss came 0.6 s after a checkpoint's tick, which cannot have been a cut yet. Those ages are calculated from the region's schedule. Starting took 2 to 3 s, and loading the 2 GiB 5 to 6 s.
The leader lowered quorums after each start, which is [bug 581](bug-581-quorum-lowered-while-replicas-start.md).

## What stands in the way

**Both groups of misses are two ticks of up to 113 ms.** The first was slow for the reason below. Its estimator's output, a delayed input of the next tick, then reached one gateway just before the end of the input wait, and the other just after it.
With one gateway cut off, that takes a third round of 11 to 17 ms. It is the exception that `plan` prints.

| cut | why the first tick was slow | its output reached the two gateways at | the second was sealed | its commands |
| --- | --- | --- | --- | --- |
| North, its first ticks | It [waited for the lost substations](lost-site.md) | 37 and 41 ms | 78 to 82 ms | 102 to 107 ms |
| East, after 14 s | An fsync took 53 ms at the gateway with 11% steal time, and nothing masked it | 38 and 42 ms | 86 to 89 ms | 104 to 113 ms |

Neither has a contained remedy: two gateways cannot mask each other, and a round less needs another protocol.

**A swap** spends 0.09 to 0.15 s until the workers have the assignment, 0.38 to 0.55 s until the commit, and 0.22 to 0.26 s after it. The middle part is rehearsal and compilation on one core, beside live steps.
