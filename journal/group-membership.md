# Changing the members of a group

## Problem

A group's three gateways were fixed for its life, and a restarted member needs both peers before it votes. So one dead gateway and one restart stopped the group until a person came.
In `gateway-repair`, which kills three of six gateways for good and restarts others meanwhile, 113,600 of 296,000 cycles were missed and a change was rolled back.

## Decisions

None of the rejected options was built; the reasons are arguments.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where a change is decided | In a seal record, with effect one [window](leaderless-sealing.md) later | From the next tick on, which allows only one tick in flight. A new group in the managers' log, which needs an activation, new streams, and a second history |
| Replacing a member | In one step, once the newcomer has recovered and caught up | Removing first and adding later. A drain would then pass through a group of two, which masks no stall |
| A member's identifier | Its gateway's name | A number. No round belongs to a member, and a gateway that joins again recovers like one that has lost its disk |
| Who must answer a restarted member | Each set of members of its undecided ticks, except those decided after the answers | Every set. If the newcomer died within the window, the other two could then not vote |
| Who must answer a newcomer | A majority of the old members | The new members, after the decision. If one died within the window, the newcomer could not vote |
| How a newcomer learns decisions | It fetches them | From the members' votes. The model refutes it: a restarted member fences its old messages only at the members |
| A whole zone is down | Wait a further minute | Repairing after ten seconds. It moves a third of the load onto the other gateways, and changes every worker's routes four times, for a link that usually returns |
| A drained gateway without a spare | It stays | Shrinking to two, which gives up a fault for nothing while the gateway runs |
| A restart before the dead member is removed | An audited command through the managers, for one process | A start option or a marker file. It would stay in a service unit or a disk image, and then trust an old disk |
| Balancing | It keeps two of a group's first three members | Any move. A client with three fixed addresses could lose its group although nothing had failed |

The managers keep two lists per group. The hosts get the assignment, the routes and the clients. The target members are what the group is asked to decide. So the managers never need to know
which set is in force, and a new target can replace one that was never reached.

The clients needed no change. Both already treated other gateways for a substation as a new location; the gateways only had to report it as one.

## Measurements

With real processes on ten cores, `gateway-repair` missed 0 of 296,000 cycles, its slowest took 36 ms, and all three changes were applied. Each replacement took 3 to 4 s from the managers' first
entry to their second, after the repair delay of 10 s.

The Python client of `4210232e`, with the addresses of six gateways, had all 900 cycles on time while its group's three members were drained and stopped. Its deadline was 500 ms, because the machine was
busy. `explain` then found an early tick on the new members. The ticks that a newcomer catches up on count as slow cycles in the phase histogram of `status`, although no client waited for them.

The simulator now drains a random gateway a few times per run. Eight of the first 300 seeds never became healthy again: a drained gateway was lost and removed, and could not rejoin its group of two
when it returned. It now does, if there is no other spare.

## Not built

Leaving a *slow* gateway needs more than this. A replacement copies the group's whole history, which can take hours, while a machine is slow for about a minute. A group could instead keep a fourth host
that never leaves, and change only which three vote. The gateways already allow that; a host that does not vote would need decisions pushed to it, because it fetches them only with each heartbeat.
