# A recovery time

## Problem

After all nodes had been killed, a 2 GiB estimator at 60% utilization was on time again after 81 s. Its checkpoint interval, 160 s, followed only its size, and it set the
interval of its 119 small neighbors too. Most of those 81 s were the replay.

## Decision

A region keeps **one cut**, and [a checkpoint is cheap for every state](incremental-snapshots.md). Intervals per component were not built: a consumer whose snapshot is older than
its producer's needs the values between them on two disks, which is another log, with its own vote and retention.

Gateways refuse inputs beyond a second of backlog. So a replay takes the age of the cut times the utilization U, not times U / (1 - U), and loading adds no backlog.
`RecoveryModel` halves the interval of 10 s until the estimate meets `recovery_time_s`. It counts all replicas of a worker, because the regions of one worker replay on one thread.

## Measurements

One region, three replicas, 25 ms and 4,000 scattered writes per step; all nine nodes are killed for 1 s. The interval is 5 s, and `plan` estimates 19 s. The times
are seconds from the start of the processes. An otherwise idle 32-core machine ran the first three rows; the five kills of the first are spread over the interval.

| cores for all nodes and the rig | first accepted input | loading 2 GiB | on time |
| --- | --- | --- | --- |
| 16 | 3.1 to 3.4 | 3.4 to 4.5 | **11.0; 11.6; 9.2; 9.6; 10.9** |
| 13, and one core for each worker | 2.6 | 4.3 to 5.9 | 10.0; single cycles were late until 32 s, most of them while a second cluster saturated the disk |
| 4, as for the 81 s | 8.5; 6.3 | 10.4 to 14.2 | **27.8; 28.5** |
| 6 of a busy machine, deltas alone | 5.5 | 13.1 | 22.2 |
| The same, and the disk's verification waits for the load | 6.4 | 13.3 | 22.9 |
| The same, and the load has the baseline compiler's priority | 8.1 | 11.6 | 24.1 |

On [495 machines](full-size-with-spare-gateways.md), one power loss took 14 s, of which 6.6 s loaded 2 GiB.

The limit with enough cores is about 3 s for the JVMs, 3.5 s for the first touch of 2 GiB on these virtual machines, and 1 to 4 s of replay. Elections are not on the path, because
gateways and workers start from their stored assignments.

**With few cores the target is missed, and the compiler is the cause.** In the 14 s after its start, a worker used about 6.5 s of CPU time in the baseline compiler and 3 s in the optimizing one, against
4.9 s for the load, of which 3.6 s were page faults. The load's threads got a tenth of a core for 7 s. The last two rows were meant to cure that. Each is one run, and neither shows a gain beyond the noise of that machine.
They stay because they remove work from the path: the verification read the same 2 GiB at the same time, and on a single core the former priority gave the load a fifth of the compiler's weight.
Putting the load above the compiler was not tried, since a real-time loop [spins on a preempted compiler](one-core-workers.md). What is left is to compile less at the start.

## What it costs

A swap of all 24,000 components, and the cut that retires the old revisions, missed no cycle in one run on 32 cores. An earlier run on fewer cores had missed 16,000 at about that cut. That was not reproduced, but
the slowest cycle of each tick around a checkpoint showed a likely cause. The grid was connected, with 6,000 replicas and 50 states of 1 MiB on each of three workers. The figures are ms, at four checkpoints; other ticks took 14.

| | the checkpoint's tick | the next tick |
| --- | --- | --- |
| Snapshots are taken at once | 34; 27; 21; 25 | 51; 57; 47; 45 |
| `CheckpointTask` defers them | 18; 20; 13; 13 | 58; 56; 60; 49 |
| The same, and a snapshot's log is not zeroed | 14; 14; 15; 16 | **13; 14; 15; 15** |

So the deferral gains about 10 ms, and stays. The next tick was slow on all replicas at once, because the first write to each snapshotted state took a slab of 1 MiB from `calloc`, which zeroes memory that it reuses.
No slice lasted 2 ms, so the event loop's log showed nothing, and garbage collection was the first suspect. The trace put the time in the steps. The last row ran on busy cores, and the others on six idle ones.

Cuts now pass while a large state is being copied, which had two consequences.

- A destination would have copied each new cut from its peers, and never finished. It now writes the state that it has received, and deltas on that, so a move sends the state once instead of twice.
- A cut deletes inputs that a destination with a full buffer still needs. Workers now report the first tick that a loading replica lacks, and a cut stays before it for at most the former interval.
  That does not help once a producer has dropped its outputs, as it did before: with 6.4 MB/s of them and a link of 600 Mbit/s, a copy took 47 s and was then repeated. Asking the producer for a replay first would cure it (bug 642).
  `LongCopyTest` has it as an expected failure, with 20 MiB of outputs a second and a copy of 10 s. The second copy was too slow as well, and the replica was still missing after 30 s. With 5 MiB a second and 20 s, one copy sufficed.

A move of 2 GiB on one machine was applied after 6.2 and 6.7 s. The transfer took 5.1 to 5.9 s, against at least 3.4 s for loading the same state from the local disk, which the first touch of its memory bounds.
