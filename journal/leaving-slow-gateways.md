# Leaving slow gateways

**Problem.** At [full size](full-size-with-relocation.md), 943 of 1,111 missed cycles came from groups that stayed on two slow gateways, and no change of members started for 90 s.

**Cause.** The leader's log shows that the pause began with the move of 2 GiB and ended with it. The planner left slow gateways only while no change was in progress, and that move took 85 s. Nothing needs that rule: a lost gateway was already replaced during changes.
Two more rules would have kept those groups anyway. A group kept two of its first three members, and a gateway took at most 1.5 times the mean count of groups, so only one of a zone's four could be left. Three of north's four were slow within 20 s.

## Decisions

**Ask the gateways whom the clients reach.** The first members were kept because a client may have only their addresses. Dropping the rule would cut such a client off although nothing had failed. Each gateway now reports its count of attached clients by group,
and a member is left only if each later member that stays has as many as any other. The first replacement is thus a probe that costs an unaware client only its redundancy, as before.

**A gateway may always take three groups more than the mean.** With two groups on nine gateways, the limit had been one, so the fastest could not serve both.

**No warm fourth host.** It would replace the copy of the history, which took 2 to 4 s in these runs, by a third more traffic for every group, on the machines with the fewest packets to spare. It would also cover only one of the three zones.
It remains the remedy for a group with days of history, which leaves a gateway only after tens of minutes. It was not built.

## How many gateways

The connected graph at full size in the simulator, with 492 gateways and workers that all stall: `--stall-scale 1 --message-cpu-us 60 --step-time-factor 0.8 --warm-up-seconds 20 --seconds 30`. One late tick costs about 280 cycles.

| gateways | missed of 240,000, by seed | p99, ms |
| --- | --- | --- |
| 12 | 333, 330, 375, 0 | 74.8, 69.4, 79.3, 71.3 |
| 24 | 1, 0, 488, 211 | 69.1, 66.3, 75.2, 72.9 |

With 96 workers that never stall, and gateways at scale 1.5, neither 18 nor 24 gateways gained over 12. So the simulator shows a small gain at most. It lacks what real gateways suffer from: five groups cost a machine 0.6 of its two cores,
and [a full machine is throttled](one-core-workers.md#the-priority-was-the-wrong-guess). `plan` advises eight gateways a zone, so that four can be left without giving the others more than five groups each.
