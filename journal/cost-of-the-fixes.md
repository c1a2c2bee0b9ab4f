# What the bug fixes cost

`larkmoor` ran three times each, alternately, on 32 cores. The fixed code is a484ee3, before the fixes of bugs 12 and 143 to 154.

| | `3c718a5` | a484ee3 |
| --- | --- | --- |
| Cycles/s per core | 3,652, 5,121, 4,887 | 4,121, 3,119, 4,082 |
| p99.9 inside changes, ms | 20.0, 19.2, 18.5 | 19.3, 141.4, 20.1 |
| p99.9 outside changes, ms | 13.7, 11.9, 11.6 | 16.2, 92.4, 17.4 |
| Move of 2 GiB, s | 8.3, 4.9, 5.9 | 6.4, 7.7, 6.5 |
| Missed in the worst change | 0, 0, 0 | 0, 1,539, 0 |
| Seconds that the virtual CPUs waited for the host | 11, 2, 5 | 7, 163, 16 |

No command was wrong. The second run of a484ee3 exceeded the miss limit, with about one core stolen. In the other two, the p99.9 outside changes is about 4 ms
higher than before.

With all fixes, the p99.9 outside changes is about twice that of `3c718a5`; [Performance](../docs/performance.md#changes-under-load) has those runs.

## CPU time

2,400 small components with two replicas ran on three cores, with every edge between two workers, and data in memory. Each figure is the CPU time over 30 s, in cores, of two runs.
The variants of d38078ff were patched, and ran side by side on an otherwise idle machine.

| code | all nodes | workers' event loops |
| --- | --- | --- |
| `3c718a5` | 1.62, 1.48 | 0.99, 0.93 |
| d38078ff | 2.93 (saturated), 2.13 | 1.52, 1.39 |
| Without the journal of outputs | 2.23, 1.91 | 1.43, 1.26 |
| Without spilled outputs | 2.30, 2.08 | 1.43, 1.36 |
| Without any recording | 1.72, 1.56 | 1.02, 0.95 |

So the recorded outputs of [bugs 1](bug-1-delivered-ticks-failed.md) to [3](bug-3-state-lost-rewrites-ticks.md) are nearly the whole cost, about 6 µs per step, and no single part dominates. They were kept, because without them
delivered ticks are lost. With the shared buffer of [bug 252](bug-252-recorded-outputs-lengthen-pauses.md), the same measurement gave 1.63 and 1.72 cores, against 1.24 and 1.28 for `3c718a5`: a third more. The thread that writes the journal takes 0.11 of that.
Writing less often would lose more delivered ticks when all recording workers are killed at once, so it was not done. On two cores, this load is now late without any fault.
