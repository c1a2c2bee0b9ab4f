# Planning from the edits

## Problem

Planning one component among 24,000 took 1.1 s. Every plan built the graph, the regions and the stream names of the whole network, validated all of it, and built
up to three job graphs.

## Decisions

**Cache structure, not results.** With [stored finishes](planned-schedule.md), a change of versions, parameters or step times changes no fragment. `AnalysisCache` keeps four
job graphs, finds one by comparing tasks at equal positions, and replaces only the step times. `NetworkGraph` and `RunningComponents` are reused in the same way. No cache is
invalidated by an event, so none can be stale: each use checks it against its input. Admission at a commit is the same call with another pair of modes.

**The bounds are computed for all fragments.** Starting from the previous fixed point and visiting only the affected workers was not built. The iteration is not proven
monotone, so its result could depend on the history, and a new leader could answer differently. A placed network has a few fragments per worker, and the bounds take a
few percent of a plan.

**Within pipelines, the fault cases share their bounds.** A lost worker changes only which copies of a command count.

**The commit waits only for what it needs.** It used to wait up to 3 s for every node of the cluster and for every rehearsal downstream; on 495 machines, that was 2.8 s of a swap's 8.5.
It now waits that long for the replicas of edited components and for two rehearsals of the others, and 0.2 s for any other node. That gain was not measured on many machines.

## Results

CPU time of a preview in `PlanningBenchmark`: 24,000 components in one graph on 12 workers, on a busy machine, in ms.

| version | compiler | version edit | `wcet_us` edit | one more component |
| --- | --- | --- | --- | --- |
| Stored finishes, no cache | Optimizing | 180 to 238 | 456 to 651 | 653 to 772 |
| Cached job graphs and network graph | Baseline, as in a manager | 64 to 75 | 74 to 85 | 581 to 654 |
| Also `RunningComponents` | Baseline | 51 to 70 | 55 to 66 | 454 to 533 |

With separate areas, the last row is 50 to 67, 43 to 69, and 260 to 428. The first plan of a leader builds the caches, and is left out.

## What remains

- The rest is passes over 24,000 entries that miss the cache, at 3 to 10 ms each. In a connected graph, the transition itself lists every substation and everything downstream.
- A change of edges builds the graphs again: 30% of its time is in finding and sorting the region for the new component, and 26% in the job graph.
- A network whose pins make every component a fragment has 72,000 jobs. Rounding priorities on workers with over 128 jobs lets them share bounds.
- `Layout` took about 0.6 s for each state of this network, twice per change, which is ten times the plan.
