# A resuming worker on shared cores

## Problem

On two cores, `single-faults` (seed 6) missed 12,306 cycles after a worker resumed from a 3 s pause. The guess was that `CatchUpLimiter` does not apply
to a worker that is behind as a whole. But sampling each thread's CPU time four times a second showed that catching up takes only about 0.2 s of it.

## Causes

1. **The worker catches up at real-time priority**, which fills both cores. In run 1, that raised the slowest cycle from about 25 ms to between 38 and 116 ms.
2. **Late cycles cost more than punctual ones.** In run 4, each healthy loop went from 11% to 17% of a core, and stayed there. A slice ended before a later tick, so two
   ticks in flight should mean twice the messages. Messages were not counted.
3. **Full cores starve the threads that a collection waits for.** A healthy gateway took 432 ms to reach a safepoint. This is not fixed.
4. **A catch-up promotes about 55 MiB** of grown buffers. Once the heap had to grow, collections took up to 532 ms.

## Runs

One run per row. The machine's speed drifted between 5,000 and 8,600 cycles a second per core, so no single change has a reliable figure.
Runs 4 to 6 pause two workers five times, each at a change's commit, and partition one.

| run | code | faults | missed |
| --- | --- | --- | --- |
| 1 | Unchanged | Four pauses and a partition, without changes | 2 of 424,000 |
| 2 | Unchanged | Five pauses, each at a commit | 60 of 424,000 |
| 3 | Unchanged | A real-time program takes 20% of each core | 459,518 of 464,000; overloaded before the first fault |
| 4 | Unchanged | See above | 8,011 of 480,000 |
| 5 | A worker's loop and collector have the normal priority after an outage | The same | 17,713. The resumptions were on time, but one worker was still growing its heap 6 s later, when its peer was paused |
| 6 | Also: empty slabs are reused; overlapping ticks share a slice on a contended core; congested loops yield after each turn | The same | 0; the slowest took 45 ms |
| 7 | Also: outages are detected by messages; output rings no longer double after a short delay | `single-faults`, seed 6 | 0 of 1,840,000; the slowest took 84 ms |
| 8 | Without the yield, and a starting worker's collector is real-time as before | `single-faults`, seed 6 | **Failed**: cycles were over a minute late from 174 s on, and the run was stopped at 500 s without a count |

The cost is time without redundancy: catching up takes 1 to 3 s instead of about 1 s. In run 7, a killed worker took 9 s to open its port, so its replicas were repaired and moved
back, and one change took 17 s.

Run 7 passed the history checker. In run 8, the median latency was often 25 to 30 ms, managers took up to 37 s to commit a change, and repairs started although
each fault lasted only 3 s. The collapse began as a worker was killed, 5 s after a gateway's restart. Its cause is unknown: a slower machine, the removed yield and the
slower catch-up are all possible. Its history was not checked.

## Options that failed

| option | result |
| --- | --- |
| Detecting an outage by missing ticks | A stall of the whole cluster demoted every worker. With one core taken for 0.55 s of every 2.3 s, 622,803 of 624,000 cycles were missed; a build disturbed the second half of that run. `OutageDetector` now counts any message |
| Yielding after each congested turn | One run switched policies at each 130 ms stall of both cores. Cycles stayed late after 3 of 8 stalls with the old code, 1 of 8 with shared slices, and 0 of 8 with the yield too. It did not end the overloads below, and was removed |
| At least 3 ms between congested turns | Late after 3 of 9 stalls in that run |
| Sleeping for up to 5 or 8 ms after a congested turn | Nothing learned: the machine was fast, and no policy stayed late after 200 ms stalls |

## `multiple-faults` still fails on two cores

With the code of runs 6 and 7, it missed 837,693 and 981,779 of 1,000,000 cycles, against 476,167 at `491a2f4`. Both runs were overloaded before their first fault.
The rig's relay then took 23 to 32% of a core, and demoted nodes got almost nothing. Runs of the warm-up alone, in this order, neither show nor exclude a regression:

| code | network applied after | cycles were on time |
| --- | --- | --- |
| Unchanged | 31 s | From the start |
| Run 7 | 56 s | Not in 21 s |
| Unchanged | 43 s | Not in 21 s |
| Run 7, started beside a build | 67 s | After 13 s |
| Run 8 | 52 s | After 13 s |

The logs of the run at `491a2f4` showed two avoidable delays:

- When the first of two failed workers returned, the second no longer counted as a correlated failure, and was repaired 1 s before it opened its port. It now gets up to 10 s more. Only `RepairTest` shows that.
- The 256 MiB snapshot of a component without a running replica took 27 s to load, of which the `Pacer` paused 12 s. Exempting such loads was not tried.

## The demotion was removed

Further runs of `single-faults` on the same two cores, in this order. Each saturated them, at about 4,900 cycles a second per core, and none passed.

| code | seed | missed of 1,840,000 |
| --- | --- | --- |
| Run 8, with the changes of dense-traffic.md (`8712ed5`) | 7 | 475,606 |
| The same with the yield | 6 | 900,060; changes were so late that 11 faults never started |
| `491a2f4`, which had missed 12,306 | 6 | 286,924; 2 faults never started, and the rig reported 800 cycles late only afterwards |
| Without the demotion after an outage | 7 | 955,577 |

In the first, a worker answered nobody for 5 s during the warm-up. A demoted worker that starves reads no message, which `OutageDetector` took for another outage. Run 5 had shown no gain from
the demotion either, so it is now only on the branch `demote-after-outage`. Shared slices and the reuse of slabs remain. The guess that the demotion caused these failures was wrong, as the last row shows.

The old code had become 23 times worse too, so runs in sequence mostly measured the machine. Four clusters then ran the first six faults at the same time, each on two cores of a larger machine, with
their data in memory. `491a2f4` missed 0 and 1,442 of 800,000 cycles, and the code without the demotion 0 and 0. That is no sign of a regression, but it does not exclude one under saturation.

`degraded-nodes` was compared in the same way: `491a2f4` missed 32,149 cycles, and `70bb0a0` 3,190. Minutes earlier, beside the simulator, `70bb0a0` had missed 480,197.

The other runs on the 2-core machine, all with seed 7:

| scenario | `8712ed5` | without the demotion |
| --- | --- | --- |
| `smoke` | 0 missed | 0 missed |
| `larkmoor` | 0 missed; the move took 45 s, and ended after the load | 0 missed; 36 s |
| `hot-state` | 66,020 missed | |
| `degraded-nodes` | | 27,828 missed |
| `multiple-faults` | 657,629 missed | |

At `f4b42e2` with seed 8, only `smoke` and `manager-outage` passed (docs/performance.md). `multiple-faults` was still rewinding producers three minutes after its load had ended, with up to
1 GiB of live heap per worker. Whether that is only lack of CPU time, or replays that undo each other, is not known.
