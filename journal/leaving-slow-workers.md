# Leaving slow workers and gateways

**Problem.** At [full size](full-size-starting-point.md), one worker with 54% steal time was last in a third of the ticks while 60 workers were idle. [Hedging](hedged-frames.md) masks one slow replica
of a fragment, but a cycle is late when two stall together, and the slowest tenth of the machines has a third of all stalls. A machine's steal time predicts the next 10 s well (correlation 0.85) and the next minute partly (0.55).

## Decisions

**Replace a whole worker by an idle one.** The spare takes the replica indexes and planned finishes, so fragments, pipelines and bounds stay as they are, and the work is the same in one connected graph as in twenty regions.
Placing the components again would have changed the schedule under every operator's change. A relocation only adds hosts, and ends as a repair does.

**Rank by delay, not by the slow flag.** The flag of [tracing](tracing.md#lateness-without-inheritance) is a coin toss at 25 to 30% stalled time, and it is raised by one pause.
The mean wake-up delay is the one measure that busy and idle workers share. Its standard error comes from the differences between the ten seconds of the window, so a single pause or a burst
on a shared host proves nothing, and no timer is needed for that.

**Count steal time.** The first version used the probe alone, because that works in the simulator and under signals. A run on 499 virtual machines, made before any relocation existed, showed that it would have found too little: the real-time loop
woke up after 0.6, 0.9 and 2.2 ms at 25, 35 and 55% steal time, while frames to such a machine took 50 to 300 ms. An idle worker's probe was also twice as late as a busy one's. Each second now counts with its probes or with
6 ms times its share of steal time, whichever is more. That is what the probe measures under the fitted stalls.

**Compare with the median busy worker, and with the spare.** The spare alone is not enough: if load itself delayed wake-ups, every busy worker would look worse than every idle one, for ever.
Where only some replicas slow their worker, the time for which they must stay doubles with each move.

**Bound the noise twice.** With two standard errors and a fixed margin, a group left one of nine gateways that were all stopped for half of the time. The margin now grows with the median, and no node's error counts as less than the median error, since five or ten seconds can agree by chance.
In 24 runs of 100 s with 21 equal nodes, stopped for 12 to 50% of the time, nothing then moved. It cost no gain: the connected network at scale 2 had a p99.9 of 84.0 instead of 85.6 ms, with 33 relocations instead of 39. The tables below were measured before it.

**Keep a quorum for the pending checkpoint.** A new host lacks the snapshots since the last cut. In one connected graph with a large state, a cut takes a minute, and at 0.7 relocations a second some host list
would nearly always have lost two of its three replicas by then. So a worker is left only if its peers have its snapshots. This was found by calculation.

**Prefer fast workers by renaming.** Placement breaks ties in the order of the workers. Exchanging idle, unpinned workers with the same zone and memory in that order changes only names, so `plan` gives the same verdict offline.

**A freeze stops relocations unless cycles are late.** An operator who freezes wants nothing optional to happen, but a freeze for a storm must not cost deadlines.

**Relocations have their own audit record.** At full size they would displace 10,000 actions of administrators within four hours.

## Results

In the simulator: `--latency --stall-scale 1.5 --step-time-factor 0.6 --message-cpu-us 60 --warm-up-seconds 30 --seconds 90 --seeds 1,2,3,4`, on 60 workers and 9 gateways. Gateways stall too. Latencies are means over the seeds.

| network, 40 substations | relocation | missed of 72,000, by seed | p50, p99, p99.9, ms | relocations a run |
| --- | --- | --- | --- | --- |
| Two regions | Off | 254, 34, 37, 12 | 38.0, 74.1, 98.1 | |
| | On | 0, 0, 0, 2 | 33.2, 56.2, 76.7 | 20 |
| Connected | Off | 237, 66, 45, 46 | 41.0, 76.8, 100.3 | |
| | On | 0, 0, 0, 0 | 34.7, 56.2, 70.9 | 24 |
| Two regions, at scale 2.5 | Off | 2,852, 256, 56, 1,471 | 48.0, 96.8, 121.5 | |
| | On | 48, 77, 19, 92 | 40.4, 72.8, 95.1 | 26 |
| | One standard error instead of two | 26, 5, 20, 119 | 40.4, 72.0, 93.1 | 34 |
| | A batch each second, for 30% of the workers | 113, 80, 3, 17 | 40.3, 73.0, 95.9 | 27 |

Neither variant is a clear gain. Two errors stay for calling a worker slow, since one pause can span two seconds, and one is enough against the spare.

### Real processes

The first version ran alternately with its parent commit on 32 cores: the two regions above, 72 processes that an outside script stops at scale 2, with data directories in memory. Each run had 30 s of warm-up,
and 45 s with three swaps. The processes kept 25 of the cores busy. Steal is the time that all cores waited for the host.

| seed | relocation | steal, s | missed of 36,000 | p50, p99, p99.9, ms | swaps, s | relocations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Off | 55 | 27 | 36.1, 78.0, 96.5 | 1.8 to 2.0 | |
| | On | 3 | 28 | 31.2, 69.2, 93.2 | 1.5 to 2.1 | 11 |
| 2 | Off | 3 | 8 | 30.7, 73.4, 92.0 | 1.3 to 1.9 | |
| | On | 1 | 26 | 28.1, 73.2, 92.2 | 1.3 to 1.7 | 11 |
| 3 | Off | 1 | 530 | 40.6, 107.2, 160.8 | 1.5 to 1.9 | |
| | On | 10 | 305 | 37.2, 96.4, 126.4 | 1.7 to 1.9 | 13 |

The gain is far smaller than in the simulator, and seed 2 is worse, by one burst. With 12 spares, most of them soon slow, there was little to choose from. That led to the next section.

## More spares

Placement left an eighth of the workers idle, so only the slowest eighth could be avoided. The same simulation at scale 2 on 48 workers, with `--step-time-factor 0.5 --seconds 100`:

| idle workers | two regions: missed of 80,000; p50, p99.9 | connected |
| --- | --- | --- |
| 12% | 261, 129, 0, 81; 41.9, 99.7 ms | 239, 148, 12, 88; 44.7, 100.3 ms |
| 25% | 97, 10, 0, 32; 39.5, 89.2 ms | 77, 10, 0, 20; 39.9, 87.8 ms |
| **38%** | 44, 0, 0, 4; 36.2, 80.0 ms | 89, 13, 0, 0; 40.3, 85.7 ms |
| 50% | | 53, 77, 0, 6; 40.9, 88.0 ms |

So a narrow schedule on the fastest machines beats a wide one with more margin. Placement now tries 38% and 25% first, and keeps a schedule that takes at most 85% of its window.

The first attempt chose among all variants, and a test of the host lists per group caught it: for 1.1 ms of margin, each of Larkmoor's groups was spread over 26 host lists. Narrow schedules now use only the confined variant, and also try the nearest
width that equal groups share evenly; with 98 lists instead of 100, no confined schedule met the target. Larkmoor on 480 workers:

| | busy workers | margin during a change | host lists per group |
| --- | --- | --- | --- |
| Before | 423 | 7.4 ms | 7; 26 to 28 on 390 or 470 workers |
| All variants | 300 | 5.1 ms | 26 |
| **Confined** | 300 | 4.0 ms | 5, also on 390 or 470 workers |

**Relocations made a pinned move expensive.** The workers that a change names no longer form one host list, but belong to three. With random permutations of the workers, the move of a 5 ms step was refused as it stood
in 2 of 3 cases with 423 busy workers and 3 of 9 with 300. The fallback rescheduled the whole network: it moved 155 to 701 components and took all spares. Spares now replace the named workers first. That moves 23 to 75 components and keeps the margin.

### Full size, simulated

400 substations on 480 workers, of which 300 are busy, and 12 gateways. One run each, with seed 1, at scale 1.5, with `--step-time-factor 0.5 --warm-up-seconds 20 --seconds 25`. Both rows of a network have the narrow placement.

| network | relocation of workers and gateways | missed of 200,000 | p50, p99, p99.9, ms | relocations |
| --- | --- | --- | --- | --- |
| Larkmoor | Off | 572 | 44.1, 85.1, 130.6 | |
| | On | 0 | 35.1, 60.6, 75.2 | 148 |
| Connected | Off | 7,090 | 66.8, 119.3, 173.6 | |
| | On | 155 | 50.2, 87.0, 98.3 | 151 |

The simulated stalls are milder than real ones: at scale 1 and the default costs, the simulator missed no cycle of Larkmoor, where 499 machines missed 0.7% with the same code.

## Moving less

At [full size](full-size-with-relocation.md), 534 workers were left in three minutes, some for 0.5 ms. Rules were then replayed on the steal time that 480 real workers had recorded each second, on contended and on quieter hosts.
The risk is the sum over each fragment's pairs of replicas of the product of their squared steal shares, against no relocation.

| margin over the median | contended: risk; moves a minute | quieter |
| --- | --- | --- |
| 0.39 ms, as before | 0.085; 175 | 0.17; 61 |
| The same, ranking spares by their last minute too | 0.100; 156 | 0.14; 60 |
| 0.78 ms | 0.123; 107 | 0.23; 23 |
| 1.56 ms | 0.228; 42 | 0.50; 3 |
| **1.56 ms, or 0.39 ms if another replica is slow too** | 0.118; 88 | 0.29; 11 |

The last row had the longer memory too. That gains nothing, so returning to a worker within 30 s is no mistake, and was not forbidden. The product judges the other replica by its own delay, not against the median,
because none masks the others where all stall. Under such stalls the simulator therefore still makes 160 moves instead of 191.

**Relocations commute with changes.** An entry was void after any other, and none started while a change was queued, so a stream of changes prevented them all. It now compares only the hostings that it replaces, and avoids the workers of a change's moves.

**A slow target is replaced, or not waited for.** A move of 2 GiB took 85 s behind a pinned worker with 62% steal time. A change now commits once the other two targets are ready, if the third has under half of the state; the old hosts run until it has the rest.
A target that is not pinned is relocated like any slow worker, and needs no time to justify its copy.

## Without idle workers

Many light regions are spread over all workers, so none is idle. A slow worker's replicas then join a busy worker. Rebalancing would undo that at once unless the worker has the slow flag, so only such workers are left this way.
Twelve regions with 1.9 ms of steps each ran on 18 workers at scale 2, with four seeds of 100 s. Neither version missed a cycle. The p99 fell from 26.2 to 23.9 ms, and the p99.9 from 40.3 to 35.6, with ten relocations a run.

## Gateways

One design keeps a fourth, warm host for each group, and rotates the voters. The table bounds what any such design can gain: the connected network on 60 workers and 9 gateways, at scale 2, with `--step-time-factor 0.5 --warm-up-seconds 40 --seconds 120`.

| gateways | missed of 96,000 | p50, p99, p99.9, ms |
| --- | --- | --- |
| Stall, and groups stay | 48, 4, 36, 20 | 39.5, 67.2, 89.2 |
| **Stall, and groups leave the slow ones** | 20, 0, 0, 36 | 38.4, 64.1, 84.1 |
| Never stall | 5, 0, 0, 0 | 32.5, 52.9, 67.3 |

An ordinary change of members gets part of that, without a new protocol and without a third more traffic for every group. Its cost is the copy of the group's history, so the rule for states applies: a gateway must have been slow for a second per 4 MiB.
After a day, groups thus leave only a gateway that has been slow for tens of minutes. One of the twelve at full size had 51% steal time for all ten minutes.
