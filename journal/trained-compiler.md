# The optimizing compiler in every role

## Problem

Gateways, managers and a worker's own packages ran on the baseline compiler (C1), because the first change deoptimized the optimizing compiler's
code (C2) on every replica at once ([node-jvm-options.md](node-jvm-options.md)). A profile at 2,000 substations put the cost at 11 to 16 of 77 µs per cycle.

JDK 25 can store method profiles in the ahead-of-time cache. The idea: record them in a run with changes and restarts, so that C2 compiles those branches from the start.

## Options

The training run now has 33 substations at 40 Hz, three replicas, eight kinds of change and two restarts. It adds about 15 s to the build, and 17 MB to the cache.

Three alternating runs each on an otherwise idle 32-core machine, with the two scenarios side by side on 16 cores each. No cycle was missed. The code was that of
the release plus tracing. The CPU time of loops is for all nodes of the role, in a steady 9 s.

| 2,000 substations | C1 for own code, untrained | C2, trained | C2, trained, less inlining |
| --- | --- | --- | --- |
| Cycles/s per core | 9,823; 9,836; 9,739 | 7,898; 6,702; 8,194 | **11,645; 11,987; 12,293** |
| Workers' loops, s | 14.7 to 15.4 | 11.8 to 14.8 | 12.8 to 13.8 |
| Gateways' loops, s | 7.4 to 7.9 | 5.3 to 7.1 | 5.7 to 6.2 |
| Workers' C2 threads until the end of the warm-up, s | 179 to 205 | 250 to 305 | 142 to 146 |
| p99.9 inside the change, ms | 47; 38; 46 | 32; 57; 35 | 41; 39; 31 |
| Swap of 50, s | 2.1; 2.1; 2.2 | 3.1; 3.7; 2.6 | 1.7; 1.7; 1.6 |

| 400 substations, pinned | | | |
| --- | --- | --- | --- |
| Cycles/s per core | 3,426; 3,581; 3,464 | 2,933; 2,859; 3,336 | **3,987; 3,894; 4,174** |
| p99.9 inside changes, ms | 35; 27; 25 | 24; 27; 24 | 24; 30; 28 |
| First swap, s | 1.5; 1.3; 1.4 | 1.6; 1.8; 1.4 | 1.2; 1.2; 1.2 |

"Less inlining" is `InlineSmallCode=700`, `FreqInlineSize=120` and `MaxInlineLevel=9`. That column also has C2 in managers, which the middle one lacks; the gains of
the two were not measured apart, nor was less inlining without training. The second round had the most steal time.

**The wrong guess** was that training alone suffices. It removes the deoptimizations by untaken branches: one worker had one `unstable_if` trap in the ten seconds around its first change, and about 50 type
and predicate traps. But with the default limits a worker compiled 1,400 methods in 29 s of CPU time, and again after each trap, so a one-minute run was slower than before.
Smaller compilation units cost the loops about 5%, and halve that time.

The limits also apply to components. Step time in a cluster, in one run each:

| µs | WLS | Kalman | power flow | relay |
| --- | --- | --- | --- | --- |
| Default limits | 2,619 | 3,296 | 56 | 95 |
| Less inlining | 2,573 | 3,363 | 96 | 101 |
| A plain JVM at 20 Hz | 2,736 | 1,578 | 109 | 25 |

The power flow may have lost inlining that it needs, but it is still as fast as in a plain JVM.

With C1 alone, one run on ten cores gave 10,485 cycles/s per core, against 10,062 for the old split with trained profiles. A local cluster with more nodes of a role than cores keeps C1.

## Higher thresholds, and ZGC

Single runs on a busy host with 2 to 7% steal, before the workers' flat arrays. None justified a change.

| 400 substations, six cores | cycles/s per core | first swap, s | first network applied after, s | workers' loops in the last 9 s, s |
| --- | --- | --- | --- | --- |
| As shipped | 3,947 | 1.9 | 45 | 6.8 |
| C2's thresholds times ten | 3,797 | 2.4 | 34 | 7.2 |
| C1 alone | 4,031 | 1.2 | 26 | 8.9 |

The guess was that higher thresholds would save the compiler's time. They saved a fifth of it under load, and the code that stayed in the profiling tier cost as much. In a run of a minute,
C2 only pays for itself at this size; after that, it saves a quarter of the loops' time.

| 2,000 substations, twelve cores | cycles/s per core | missed | p99.9 outside the change, ms | pauses, ms: median; longest |
| --- | --- | --- | --- | --- |
| Parallel collector | 10,674 | 0 | 36 | 7.9; 110 |
| ZGC, with a cache that it has trained | 9,131 | 20,180 | 28 | 0.1; 25 |

With ZGC, two workers left ready fragments waiting for about a second during the swap. The cause was not isolated, and the code of that run reconciled whole regions.
On 499 machines the parallel collector's pauses were not simultaneous, so the replicas masked them.

## Open

- Compilation had not ended after a minute. [Since then](optimized-code.md), C2 takes little but the cycle path.
- With each node pinned to one core, a real-time loop sometimes spun for a second, so [such a node now uses nice values](real-time-scheduling.md#one-core). The guess was that the loop calls a method whose code
  a preempted compiler thread is replacing. A program that has 1,500 methods replaced under a real-time caller did not show it.
- Both tables above should be repeated on a quiet machine.
