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

## Open

- Compilation has not ended after a minute: six workers still spend 3 to 10 s on it in every 9 s that hold a change. Higher thresholds for C2 and a shorter list of trained methods were not tried.
- With each node pinned to one core, one gateway in seven runs twice kept its real-time loop busy for most of a second. No cycle was missed. [real-time-scheduling.md](real-time-scheduling.md) has the same
  symptom in the rig. The guess was that the loop calls a method whose code a preempted compiler thread is replacing. A program that has 1,500 methods replaced under a real-time caller did not show it.
- ZGC was not tried with this cache.
