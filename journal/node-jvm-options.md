# JVM options and thread priorities of a node

## Problem

The first end-to-end run was correct but late. On 8 cores, `larkmoor` missed 10,222 of 560,000 cycles, most of them in its first
change. Logging every event loop action over 5 ms, and every safepoint, showed three causes: deoptimization, page faults during
collections, and full collections.

All figures are from single runs at Larkmoor's load on a 32-core virtual machine, with several clusters side by side on disjoint
cores. Runs that started or stopped beside a measurement disturbed it by 100 to 200 ms, at the same seconds in every cluster. That
was first mistaken for a cost of the injected faults; later runs were started together.

## Compiler

| 8 cores | worst cycle in the first, second, third change | p50 | cycles/s per core | time until cycles are on time |
| --- | --- | --- | --- | --- |
| Tiered, with C2 | 199, 80, 76 ms (3,097 missed) | 12 ms | 3,520 | 7 s |
| C1 only | 55, 38, 38 ms (0 missed) | 17 ms | 3,215 | 1 s |

C2 compiles the cycle path without the branches that only a change takes. The first change then sends it back to the interpreter
and through the slow profiling tier, on every replica at once. Warm, C2 needs about a third less CPU on the event loops (110% of a
core against 156% for the workers). Missed cycles rank above CPU, so nodes use C1 only. cycle-path-cpu.md has C2 without uncommon traps. C2 for
component code alone was not tried.

Larger C1 inlining limits and Netty's pooled allocator changed nothing beyond the noise.

### The optimizing compiler for components

Numeric components ran 3 to 9 times slower than in a plain JVM. Workers now use both compilers, and a node limit of 1 keeps their own packages with the baseline
compiler; a directives file would do the same, but needs a path in every way of starting a node.

Time per step over a plain JVM, both at 20 Hz. The plain relay itself took 27 to 60 µs, and the worker's 103 to 119.

| | WLS | Kalman | power flow | relay |
| --- | --- | --- | --- | --- |
| That split | 1.0 | 3.7, and 9.0 in a profiled run | 0.5 | 1.7 |
| The JDK left to the baseline compiler too; not kept | 1.0 | 8.9 | 0.7 | 4.4 |
| The first row, with the meter's cache filled before each call | 1.0 | 4.1 | 0.4 | 3.3 |

The meter takes 70% of the profiled Kalman step. Commons Math calls overridable accessors for each element, and each counts its call depth. The guess was that a cache miss in the
profile keeps the compiler from merging those lookups. The last row does not confirm it: at most, it avoids the slow case.

The cost shows with cheap components. These are cycles/s per core of `larkmoor` without its large state, over 50 s with four changes, on eight cores each:

| | pinned | automatic placement |
| --- | --- | --- |
| Both compilers, in managers too | 2,997 | 4,385 |
| The JDK and the manager's code left to the baseline compiler | 3,426 | |
| The baseline compiler alone | 4,237 | 8,743 |

In the first minute, compiler threads took half of a worker's time and half of the leader's. With automatic placement, the first swap took 1.13 s instead of 0.64. So managers
use the baseline compiler again, as does a local cluster with more workers than cores. How much of the cost remains once compilation has ended was not measured.
An attempt to compare four settings, with eight clusters side by side on one disk, gave only noise.

## Collector

| option | result |
| --- | --- |
| Serial, 24 MiB young | Pauses of 40 to 320 ms while ring buffers grew into untouched memory; 3,154 cycles/s per core |
| Parallel with one thread | 3,443 cycles/s per core, presumably because depth-first copying keeps a replica's objects together |
| Pre-touched heap | Longest pause under load from 385 ms to 26 ms |
| G1 | Pauses of up to 7.8 s during a repair; 89,244 missed. The cause was not found |
| Shenandoah | No pause over 25 ms under load, but 2,062 cycles/s per core against 3,499, and 3,159 missed |

Full collections of 60 to 100 ms hit all three gateways within 60 ms of each other. The guess was a full old generation. The log said
`CodeCache GC Threshold`: with C1 only, the code cache shrinks to 48 MiB, and growth by 15% of that triggers a collection. A 240 MiB
cache and a threshold of 50% avoid it. one-hour-run.md covers the old generation.

## Ahead-of-time cache

Without the cache, the worst cycle of the first change was 259 ms; with it, 88 and 130 ms (tiered, 7 cores). On two slow cores, twelve
nodes reached their first applied network in 32 s with it and 46 s without. It adds about 50 MiB of resident memory per node and 30 s to
the build. Method profiles are left out; they were not measured with a representative training run.

## Thread priorities

On two cores, `smoke` missed 900 and 1,946 cycles with a 0.3 ms time slice for event loops, 1,676 and 440 with the default slice, and 194 and
682 with 5 ms. The first guess, that a short slice lowers latency, was wrong: each woken receiver preempted its sender in the middle of a
flush. Event loops now have 4 ms and background threads 6 ms, so that the former preempt only the latter. Three later runs with that
setting missed 1,935, 1,392 and 329 beside other clusters, so the gain is not established.

Nice values mattered more. With background threads at 4 to 14 and managers at 5, dozens of them together took 40% of two cores during a
change while cycles queued, and `smoke` missed 3,047 and 2,364 cycles. At 12 to 19 and managers at 12, the run between those two missed 34.

## Repairs

Repairing a dead worker started about 160 replicas on each survivor in one assignment, and cost 223, 1,318 and 1,610 cycles in three
runs of `repair`. With at most 16 starts per worker and half second, and without the full collections, three runs missed none. The two
changes were not measured apart.
