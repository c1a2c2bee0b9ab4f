# Reconciling one group of fragments, in slices

## Problem

Swapping one conditioner in a connected grid of 2,000 substations made the whole grid miss 212,000 to 550,000 cycles, without any fault (bug 288). Two thirds of the
12,001 components are downstream of it, so they are rehearsed. Each finished rehearsal, loaded revision and assignment ran one method that visited every replica and
fragment of the region, and a connected grid is one region. That is quadratic: in a profile it took 85% of a worker's event loop, and live steps 1%.

## Options

| option | verdict |
| --- | --- |
| Limit the rate of the whole-region method | Not built. Each run would still block the loop for milliseconds, and every stage of a rehearsal would wait for the next run |
| Reconcile one fragment plan | Not built. A move can regroup `{a, b, c}` into `{a}` and `{b, c}`. Between two slices, either two fragments could step `a`, or none `b` |
| Reconcile the plans and fragments that share a replica, as one unit | Chosen |

That unit is usually one fragment in its old and its new epoch. It is never divided, but costs less than one of its own ticks.

- **The difference is computed off the loop** (`AssignmentUpdate`). A cut changes every component's plan, but rebuilds no fragment.
- **Rehearsals do not use the reconciler.** They have [their own queues](screening-consumers.md).
- **Code loads complete in batches of 64**, so 6,000 of them cause about 100 reconciliations.
- **Recoveries start when the queues are empty**, because replicas with the same peers share one transfer.

## What keeps slices safe

The old method was atomic. Now a fragment can run between the update of its replicas and its own, which three rules make harmless:

1. A fragment steps no epoch that its own plan does not describe. The region's newest epoch rises only when the queues are empty, and a fragment that was skipped in the middle of a tick keeps the older one.
2. A fragment that loses a replica, or whose replica gets another halt, forced failure or generation, starts no tick until it is rebuilt.
3. A discarded state withdraws its outputs, which stops the fragment by itself, as it always did.

An overrunning step therefore delays the update of its own group only. Before, it delayed that of the region.

## Results

One run each on an idle 32-core machine, with at most 0.1% steal time. They include the batched and screened rehearsals, and assignments as deltas; the gains were not
measured apart there. Before the screening and the deltas, 1,000 connected substations missed 0 on six cores, where the release missed 19,376 on ten.

| change | missed in it | p99.9 in it, ms | applied after, s |
| --- | --- | --- | --- |
| One conditioner, 2,000 connected substations | 0 of 48,000 | 32 | 0.95 |
| The first swap among 360 substations at 60 Hz, on 24 workers | 0 of 34,920 | 47 | 1.50 |
| 50 components, 400 substations at 120 Hz | 0 of 33,600 | 24 | 0.65 |
| 50 components, 4,000 substations | 0 of 108,000 | 71 | 1.12 |

In the first, the longest turn of a worker's loop took 6 ms of CPU time. The second and third runs each missed one whole tick outside any change; the cause was not found.
[The time to apply](time-to-apply.md) has the swap of all 24,000 components.
