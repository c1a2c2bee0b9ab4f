# Placement by list scheduling

[A stored schedule](planned-schedule.md) has since replaced the search, the split of stages and the derived priorities.

## Problem

Placement kept a region on the same workers until they had 1.25 times the mean load, and then continued on others in file order. With
0.5 ms steps, 2,400 components on 534 workers in three sites were refused at 16% utilization, with a bound of 145 ms, or 168 ms in another
order of the file. Sealing and delivery between those sites leave the workers 24.2 ms for the 64.5 ms of steps of a region.

## Decisions

**Mirrored pipelines.** A fragment needs equal host sets, so the unit of placement is a host list with one worker per replica index, and
all pipelines run one schedule. Repair replaces one element of a list, which keeps fragments whole and the survivors' indexes.

**Fragments are stages, split where that gains more than a hop.** A stage is the steps with equal hosts and an equal maximum count of hops
from the seal, so the graph of fragments cannot have a loop. Greedy merging with a loop check was not built, because it is quadratic.

**Priorities are derived.** Workers and the analysis call one function, and nothing is stored.

## What was tried

Margins in ms, after the initial network; and the least over later changes, which include a move of the pinned estimator.

| Version | 1 region, 12 workers, 0.25 ms steps | 1 region, 24 workers | 40 regions, 966 workers |
| --- | --- | --- | --- |
| One HEFT schedule, rated by its own makespan; upward ranks as priorities | 5.2; 2.4 | 1.3; refused | 5.8; refused by 2.1 |
| Priorities by planned finish time; five variants, rated by the analysis; dependencies through both hosts of a move | 6.9; 0.01 | 6.8; 1.9 | 7.3; 4.1 |
| Slices and their overhead counted | 6.7; refused by 0.3 | 6.7; 1.8 | 7.2; 4.0 |
| A fragment also ends early for a consumer whose worker has a long step | 7.0; 5.3 | 7.2; 2.9 | 7.2; 4.0 |

The three changes of the second row were made together, and were not measured alone. The first version was not committed, except for its priorities (`4f7477e`).

- Upward rank was a wrong guess. A 1 ms fragment early on a path ranked below a 3 ms fragment that is planned later on the same worker. Steps may
  be faster than declared, so the later one can arrive first, and the bound charged 5 ms for it.
- HEFT's makespan does not see blocking, which costs a step at each hop. Variants that keep whole subtrees together often have the better bound.
- Merging used up the slack of a path to the estimator's new worker, where the next tick's 5 ms step could then block it. Hence the last row.

The bound after sealing is 17.1 ms on eight workers per zone, against 14.3 ms for an ideal list schedule in which no step is early.

## Repair

Repair used to start replicas wherever the load was least, 16 at a time. With workers at 75% of declared time, that gave a survivor more than a period of
work. It now passes admission and a utilization limit of 80%. The limit is reasoned, not measured: preparation takes another tenth, and catching up
takes U / (1 - U) times an outage. If the repair of all regions is refused, the regions are bisected, so that those that fit are repaired.

Rebalancing starts only for a worker below half the mean load, and each move lowers the greater load of its two workers. A spare beside workers that
each hold one host list therefore stays empty.

A change that makes components too slow for their workers cannot be proven even with a move: the old hosts run the new versions until the move has ended.
