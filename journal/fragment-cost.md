# The cost of small fragments

## Problem

On two cores, `single-faults` collapsed: changes queued for minutes, and both cores were still saturated 150 s after the load had ended. Its components are pinned so that
every edge crosses processes, so most fragments have one or two steps. On the same machine, `3faf640` passes it without a missed cycle, at 76% utilization.

Side by side on two cores each, with data in memory, workers took 1.06 and 1.15 cores, against 0.70 and 0.78 at `3faf640`. The profile of a worker was flat:

| part | share |
| --- | --- |
| Sending, with TLS | 15% |
| Receiving, with TLS and polling | 12% |
| Accepting frames | 12% |
| Steps | 17% |
| Publishing frames | 13% |

The top Java frames were all first reads of an object. A run of a fragment reaches about 65 objects, and none stays in the cache between ticks. The `send` call took three
times the samples that it took at `3faf640`, which used Unix sockets and batched stages.

## What was tried

Unless stated, each figure is one 20 s run, beside three other clusters on other cores. Equal code varies by about 10%.

| change | workers, cores | kept |
| --- | --- | --- |
| Software prefetch of each fragment's and subscription's objects, found through an annotation (910d3fa) | 1.10 and 1.26, against 1.04 and 1.20 without | no |
| Slices of 1 ms instead of 0.25 | 1.16 against 1.26 | no |
| Slices of 0.75 ms; step buffers per thread and vote buffers per node; arrays instead of lists; no periodic check of a fragment that advances. Not measured apart | 0.74, and 0.86 under the profiler, against 0.63 at `3faf640` | all but the slices |
| Slices that count declared time, late outputs collected for 5 ms, and less work per reconcile (62d5fa5) | Alone and alternately, with three faults: 5,822, 5,046 and 5,681 cycles/s per core, against 6,299, 5,892 and 5,630 without | no |

The guess was that prefetching would gain a third again. It took 20% of a worker and saved less, probably because it loads many more objects than the old one did.
Longer slices loosen the response time bound beyond the limit of `ResponseTimeBoundTest`, and would refuse networks that are admitted now.

Four more changes came from the profile of the collapse, and were not measured alone. A subscription merges equal ticks without inputs, because a backlog of refused ticks
had cost a frame each. A gateway publishes only to the revisions that have new ticks, and scans only new ticks for acknowledgements. The leader votes only on rehearsals
whose digests differ, which had been a quarter of its own code's time, and reuses a region's partition until its graph changes.

## Every full run on the 2-core machine

Utilization and steal cover the whole run, and steal was at most 1.2%, except 3.9% for `sites` with seed 1. The verdicts are the rig's. No run had a wrong command;
a violation here is a fault that was never injected or a change that timed out.

| scenario, seed | code | missed | utilization | verdict |
| --- | --- | --- | --- | --- |
| `larkmoor` 1; `single-faults` 1 | `3faf640` | 0; 0 | 76%; 76% | pass |
| `sites` 1; 2 | kept | 0; 0 | 67%; 65% | pass |
| `degraded-nodes` 1; `manager-outage` 1; `repair` 1 | kept | 0; 0; 0 | 79%; 73%; 77% | pass |
| `repair` 2 | kept | 41,417 of 480,000 | 94% | violation |
| `larkmoor` 1 | kept | 1,074 of 560,000 | 95% | too slow |
| `single-faults` 1 | kept | 794,005 of 1,840,000 | 97% | violation |
| `multiple-faults` 1, twice | kept | 548,710 and 520,703 of 1,000,000 | 92%; 97% | violation |
| `larkmoor` 1 | 62d5fa5 | 0; the move ended after the load | 91% | too slow |
| `single-faults` 1 | 62d5fa5 | 506,738 | 97% | violation |
| `multiple-faults` 1 | 62d5fa5 | 512,069 | 97% | violation |

## What limits it

The cluster has two stable states. On time, its nodes use 1.2 to 1.35 cores. Once late, ticks overlap, each wake-up has a small batch, and it sends about 30,000 TCP segments a
second instead of 10,000. The real-time loops then leave almost nothing to managers and compilers. Collecting late outputs did not end that, probably because a punctual
tick is always in flight, and its flush sends everything.

Not tried: one fragment for a worker's steps of one stage, whatever their other hosts; one frame per pair of workers and stage, across regions.
