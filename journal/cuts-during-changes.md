# Cuts during changes

## Problem

Nodes keep every epoch since the last cut, for replays. Under back-to-back changes in a connected grid, no cut completed: the leader planned none while a change of the region was
committed, and the log discarded one whenever any other entry had come first. The same rule discarded repairs, and the digests of restore points, which cuts wait for.

## Decision

**A cut stays before the unlogged activation.** A gateway that reports an epoch which the log has not applied also reports its tick. One that reports no such epoch has no result of it.
So the cut's limit is the lower of the majority's result tick and the tick before that activation, and the commit no longer matters.

**Only maintenance discards maintenance.** Such a cut has the same effect before or after a change's entries. So it needs only that no resolution and no other maintenance has been applied
since it was planned. New hostings also carry those that they replace, and are dropped together if a change has replaced one.

| rejected | why |
| --- | --- |
| A version for each region | A connected grid is one region |
| A version for each component | Every cut writes every component, so it says no more than one number, and it must be stored |
| Pausing changes for each cut | It adds the latency of a round to a change every few seconds |

Entries of earlier formats, early moves and resolutions keep the exact version. A resolution can therefore still lose against a stream of changes in other regions, and is then planned again.

**After 256 epochs without a cut,** each change of that region waits up to 5 s for one. Refusing changes would bound the count, but a change may be the only cure for whatever
blocks the cut. Reverts never wait. At 600 changes a minute, the limit is 26 s of changes, so it takes effect only if cuts fail or a large state has lengthened their interval.

## Measurements

200 swaps of one component in a connected grid of 400 substations, on six cores. They are submitted at 600 a minute and run one at a time. The figures are the median time between two applied
changes, for each 20 of them; one run each. The second build also has faster rehearsals and a shorter lead, which account for most of the difference between the rows.

| build | ms | missed |
| --- | --- | --- |
| Before the deltas, with a profiler and 14% steal | 651, 576, 556, 588, 537, 545, 582, 557, 563, 555 | 0 |
| With the deltas only, a profiler and 25% steal | 1,033, 825, 802, 695, 831, 841, 632, 491, 419, 384 | 400 of 224,000 |
| With this change, and about 9% steal | 518, 397, 352, 373, 354, 303, 300, 302, 300, 307 | 0 |

The time does not grow. It did not in the first row either, unlike in the release, whose barriers have been removed since. So these runs show no gain of this change by itself; `CutTest` shows
that the cuts complete. At 300 ms each, changes of one region reach 200 a minute, so 600 need concurrent changes.
