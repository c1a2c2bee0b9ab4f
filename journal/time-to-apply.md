# The time to apply a change

## Problem

A swap of 50 components took 1.04 s on one machine and 8.5 s on 495, against a limit of about 0.25 s. The aims were 0.4 and 1.0 s.

## Where the time goes

Milliseconds for which each phase lasted, on an idle 32-core machine. Each column is one run, with at most 0.3% steal time, except for 2.9% in the connected grid.
Every swap of 50 is the first change after the cluster's start, so its code is cold.

| phase | 50 of 2,400 components | the same | 1 of 24,000 | 1 of 12,001, connected | all 24,000 |
| --- | --- | --- | --- | --- | --- |
| The request is sent and logged | 71 | 56 | 104 | 57 | 546 |
| Inspected, placed and logged | 67 | 66 | 61 | 151 | 1,120 |
| The last worker has its assignment | 42 | 48 | 16 | 81 | 1,729 |
| It has applied it | 52 | 25 | 22 | 73 | 309 |
| It is prepared | 109 | 133 | 10 | 173 | 936 |
| Committed | 28 | 15 | 17 | 33 | 210 |
| The activation tick starts | 228 | 205 | 219 | 279 | 398 |
| The operator sees `applied` | 32 | 26 | 87 | 50 | 268 |
| **Total** | **629** | **574** | **536** | **897** | **5,516** |
| Cycles missed in the change | 0 | 0 | 0 | 0 | 0 |
| p99.9 in the change | 18.8 | 18.1 | 42.2 | 37.0 | 77.5 |

The other two swaps of one component took 616 and 440 ms. The aim of 0.4 s is missed. The activation is a third of the time, and no other phase dominates.

## The activation lead

An attempt, the votes, the go and the outcome each need a seal record, so the lead is a count of ticks.

| lead at 20 Hz in one site | result |
| --- | --- |
| 5 ticks: three steps and two ticks | The former rule. Its spare tick is 50 ms at 20 Hz, but 8 ms at 120 Hz |
| 3 ticks for a group that switches alone | Four of four attempts ended in a no-go, which cost 200 ms more than the longer lead. A member announced the attempt again for the next tick, before the first was decided, and then could not announce the go for it |
| 4 ticks: two steps, an input wait and 20 ms, then two ticks | Chosen. Sites that are 10 ms apart keep 5 ticks, and 120 Hz gets 7 |

Three ticks need a decision tick that each attempt names, which changes the seal record and `activation.pml`.

## Swapping everything

With a lead of 4 ticks, the swap of 24,000 components in 200 groups was prepared without trouble, but activated only 9 s after its commit, and missed 787,980 cycles. That time fits six
no-gos. Single turns of a gateway's loop took up to 166 ms. In the simulator, a tick with activation entries cost half as much again as another. Three changes followed:

- The leader no longer polls every gateway each 25 ms while a change is committed. Those answers were 15% of the gateways' samples. A gateway reports an activation by itself.
- A member announces an entry again only after the tick of its last announcement is decided. A lagging group had put it into every tick in flight.
- The lead grows by 0.7 ms per group, to 6 ticks here.

Two runs then missed no cycle in that change. The three were not measured apart, and other work on the gateways was merged between the runs. One of the two missed 16,000 cycles about 10 s
after the change; the other had ended by then. That was the last second of its load, and possibly that of the checkpoint that retires the old revisions. The cause was not isolated.

## At 60 Hz

The first swap among 360 substations on 24 workers missed 0 cycles in one run, and 5,020 in another with 2.4% steal time. Both times the last worker needed 0.8 to 1.0 s to prepare, against
0.25 s in the next swap. The 33 processes compile the same cold code at once on 32 cores. On separate machines, a swap costs each worker two to four times as much CPU time in its compilers
as in rehearsals. Running a rehearsal at start-up, and giving the rehearsals the priority of the baseline compiler, were not tried.
