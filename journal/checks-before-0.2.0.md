# The checks before 0.2.0

Most ran side by side on one machine with 32 cores, so their verdicts on safety count, and their missed cycles are upper bounds. They ran on the last few builds, each of which added fixes that these checks had caused.

## The promises

A model that wrote none of the code recorded what clients sent and received under faults, and checked it with its own interpreter.

| promises | runs | result |
| --- | --- | --- |
| One configuration per cycle, each input applied once, exact state | Random changes under overlapping faults and power losses | No wrong command |
| Slow components, signals, subscriptions, concurrent changes and restores together | Eight runs, with 158,277 commands, 584 changes and 132 switches between slow and fast | No violation |
| The bridge writes once, and never late | 6,455 writes under faults | An [old set-point after a restored state](bug-650-restored-state-commands-an-old-set-point.md), now fixed |
| Confirmed results survive one lost disk | Random changes of the gateways | [A removed group's history](cluster-file-distribution.md) did not, and now does |
| Disputes survive a power loss at each step | 18 trials | [652](bug-652-replay-unnoticed-after-a-power-loss.md) and [653](bug-653-power-loss-widens-a-dispute.md) are open |
| Every machine is replaced under load | Nine machines | 0 of 95,120 cycles missed |

Two runs had incomplete result logs, probably because the checker asked former members. That is not proven.

## Simulator

Seeds 6,000,000 to 6,019,999 ran in two parts. Seven of the first 13,000 failed: [564](bug-564-stale-placement-without-a-quorum.md) twice, [565](bug-565-dispute-waits-for-a-blocked-component.md),
[562](bug-562-fragments-wait-for-a-slow-step.md), and three errors of the checker. All seven pass with their fixes, on which the other 7,000 ran. One of those fails: [566](bug-566-first-input-after-attaching.md).

## Real processes

An outside test of 22 fault scenarios found no wrong command and no lost state. Its two scenarios with repeated power losses exceeded their time limit, which showed [the cost of a start](start-up-time.md).
After that fix, each passed once on six cores and exceeded the limit once on busy ones. In a third pair, one passed, and the other missed 284 cycles in a stall of 0.2 s.

| load | missed cycles in each run |
| --- | --- |
| Full size on one machine: changes, bad changes, single faults, degraded nodes, a repair, no managers | 0 |
| A migration and a move of 2 GiB that is being written | 1,600, in a [stall of the disk](page-cache-writeback.md); 400 of 720,000 |
| 2,000 connected substations: one swap; 30 edits beside a slow migration | 0; 0 |
| Stalled processes, in two regions; in one graph | 0; 0 |
| Workers that are two thirds busy, with faults | 440, 560 and 200 of 136,000. In the first and the last, the slow cycles waited for the shared disk |
| Gateways that die and are replaced | 120 and 160 of 296,000, the latter in such a stall |
| Slow components; the same with one core per worker | 0 and 0; 320 of 136,000 on busy cores |
| Silent substations | 0, 646 on busy cores, and 0 |

Later runs had 20 to 70% of steal time, and missed 4 to 90% of their cycles. In those conditions, the full size with pinned components on 60 workers did not activate its first network, in two attempts.
Whether that is a regression is unknown. Two loads did not run: that one with faults, and 4,000 substations.
