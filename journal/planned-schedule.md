# A stored schedule, planned by work stealing

This replaces the search and the derived priorities of [the first placement](placement.md).

## Problem

Placement ran HEFT for one region at a time, at every width, and each task tried every host list. One connected grid is one region, so that took minutes. It was also
brittle. Each region got a whole number of host lists, so with 179 workers instead of 180 one region had two lists instead of three, and a margin of 5.7 ms became a
deficit of 2.9. That is how a cluster with one worker down refused what `plan --inventory` had admitted.

Workers derived fragments and priorities from the hosts alone. So they did not run the planned schedule, and no region could use the 5 ms in which another waits for
its estimator. With Larkmoor's steps and sites, 26% mean utilization was the most that was admitted.

## Decisions

**Simulate a work-stealing scheduler.** An idle host list claims an area's sources, and consumers become ready where their producers ran. A list without work steals
a grain from the one that would finish last. Locality and balance both follow from that, pinned tasks are those that cannot be stolen, and a running network is
rescheduled by starting each task on its present list. One schedule of 12,000 components takes 20 ms. The search tries thirteen variants at no more than five widths, and analyzes
three of each, so no clock limits it. If the mean load exceeds the budget, it builds one schedule.

**Store each component's planned finish.** Components with equal hosts and an equal finish form a fragment, and the earliest runs first. A step that reads a later input is
postponed, so no edit or move can form a loop. A change of `wcet_us` no longer changes any fragment or priority. The cost is a number in `Hosting`, and a schedule
that ages: it is planned again only if a change would be refused.

**Count blocking in the plan.** A remote input is usable a hop and the receiver's longest step after it was sent. A list with a long step steals nothing before that
step. The analysis then gives 0.5 ms more than the plan for Larkmoor's steps, where HEFT's makespan had been no guide.

**Move first if the old hosts lack the time.** Within a change, a move relieves nobody, because the old hosts run the new version until it ends. The running versions now
move first, as a repair, in steps that are each admitted. Stopping the old replicas at the activation tick would need no steps, but changes the workers' protocol.

## Results

The margin during the first change, in ms, and the time of placement and analysis with the baseline compiler, on a busy machine. The release's time is that of its whole
`plan` command, of which about 1.5 s is start-up. The irregular grids are those of `generate-irregular`. "Derived" is the commit "Place by work stealing, with derived
fragments", which "Store the planned schedule, and derive fragments from it" replaced.

| network | workers | `4210232e` | derived | stored, first version | kept |
| --- | --- | --- | --- | --- | --- |
| Larkmoor | 585 | 5.5; 3.4 s | 4.9 | 7.3 | 7.4; 0.3 s |
| Larkmoor, 26% | 300 | 1.8; 3.0 s | 0.3 | 3.6 | 4.0; 0.4 s |
| Larkmoor, 40% | 195 | -19.4; 10 s | -9.8 | -1.4 | -0.5; 0.9 s |
| Larkmoor without links, 82% | 96 | -38.9; 14 s | -20.9 | 8.6 | 2.1; 0.4 s |
| Connected, with `input_wait_ms` 30 | 585 | 10.0; 10 s | 13.5 | 17.1 | 16.0; 0.4 s |
| Connected through every area | 585 | -5.5; 59 s | 5.8 | 4.3 | 4.9; 0.3 s |
| 2,400 substations at 60 Hz | 240 | 12.7; 21 s | 13.5 | 13.8 | 14.0; 1.8 s |
| Irregular, 400 at 20 Hz, seed 2 | 150 | -3.4; 22 s | 4.6 | 5.8 | 7.7; 0.5 s |
| Irregular, 400 at 20 Hz, seed 6 | 90 | -9.2; 12 s | -0.7 | 1.0 | 1.7; 0.3 s |
| Irregular, 900 at 60 Hz, 78% | 24 | refused; 4.3 s | 4.8 | 5.8 | 5.6; 0.3 s |
| Irregular, 900 at 60 Hz, seed 2 | 36 | 7.7; 5.6 s | 9.2 | 9.4 | 8.8; 0.2 s |
| Irregular, 300 at 120 Hz | 15 | 3.2; 2.2 s | 3.5 | 4.4 | 4.0; 0.05 s |
| Irregular, 2,800 at 60 Hz | 120 | 7.0; 13 s | 7.6 | 9.3 | 9.2; 1.4 s |

The kept version gives up some margin for fewer fragments: it merges neighbors where that delays nothing, and charges 1% of the budget for each fragment per host list.
Connected Larkmoor has 497 fragments instead of 2,401, and the last row 376 instead of 657.

Early moves were measured by tripling the steps of a random 8% of the components, six times in a row, in three grids of 900 substations on 36 workers and one of 300
on 15. Without them, 13 of 18 such changes in three of those grids were refused. With them, 3 of 24 are. The target schedule has to fit the slower version of each
component; planned for the new versions alone, it refused 8 of the 18.

The whole `plan` command, three runs each on a machine with three times as much load as cores: 1.5 s for connected Larkmoor; 3.2 to 6.5 s to refuse 24,000 components on 966 workers, where
the release gave no answer in 240 s; 5.7 to 6.0 s for 2,400 substations at 60 Hz; and 14 s to admit 24,000 components on 5,850 workers.

At 38.9%, the simulator's production roles ran 16,000 cycles with steps at their declared time, and the slowest took 40.7 ms. On real processes, one run of 200 substations at 60 Hz had a hot spot
that moved 115 components first and was applied in 4.2 s. No cycle was missed in any of its four changes. It missed 1,400 of 600,000 five seconds after the last, when the load generator was late too.

## What failed

- **40% is missed.** 201 workers, or 38.9%, are admitted. At 195 the mean load is 20.1 ms, the plan ends at 22.1, the bound at 22.6, and the allowance of 10% for a
  preparation makes that 24.9 of 24.4. The lists without an estimator idle for 1.4 ms, until the first estimators have enough consumers, and chains come in
  pieces of 1.5 ms. Letting a list with a long step reserve work ahead of its release filled its gaps, and changed the bound by nothing.
- **The allowances stay.** Lowering the 10% to 7% would admit 40%, but the measured latency inside a change is well over 10% above that outside.
- **Helping all areas equally** is best before a wide-area scheme, and helping one after another is best without one, by 3 ms at 40%. Both are variants.
- **Free stealing scattered the groups.** Each of Larkmoor's groups had 30 host lists that read its inputs or sent its commands, and in the simulator a gateway sent 56 packets per
  group and tick instead of 21. The margin did not show it. In a third variant, a list joins another group only if that has more work per list, and the score counts
  such pairs. That gives 8.3 lists per group and 440 fragments instead of 654, at the same margin. Scarce margin outweighs it: at 26% a group still has 26 lists.
- **A pinned move of a 6 ms step is refused** in two of three irregular grids at 20 Hz, although the network after it fits. Both hosts run the step meanwhile, and the new schedule
  reserves no time for the old one. A placeholder task on the old hosts admitted one of the two, by 0.1 ms and in eight steps, and was not kept. At 78% utilization, swaps were refused after three other changes had used up the margin. Nothing restores a margin in the background.
- **Scheduling cheap pinned regions** gave Larkmoor's pinned network 1,238 fragments, where its stages are 773. Such regions get stages again.
- **Rebalancing took the spares.** A worker now holds parts of several regions, and each part looked worth moving. The lists of the shared schedule move whole.
- **A schedule longer than the period** was expected to pipeline. It mostly does not: the older tick has priority, so the next one starts late on every list, and the
  bound grows by several ms. At 60 Hz the period limits a schedule, not the deadline.

## Gateways

`plan` warns from a model of a gateway's event loop, fitted to runs of `4210232e` on one machine. A gateway was saturated by 5,600 substations in groups of 20 at 20 Hz, which is
9 µs per cycle, and by 79 MB/s of inputs. Merging groups saved about 7 µs per cycle over all nodes, so the split into 60 µs per group and 5 per substation is an estimate.
Virtual machines with tunnels took many times that.
