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

A group that switches alone now needs [only two](batched-activation.md#a-group-that-switches-alone). Several groups keep four:

| way to three ticks | why it was not built |
| --- | --- |
| A go as late as T-1 | That tick is the only slack between a late go and a late cycle in every group of the scope |
| Ask for the votes before the attempt is sealed | One step, an input wait and the allowance for a stall are still two ticks at 20 Hz. Members that announce different ticks would also cause no-gos |
| Start the attempt before the commit | It hides only the commit, 25 ms on one machine, and an attempt would need a way to be withdrawn |

## Preparation

On 499 machines, the commit came about 0.4 s after nine tenths of the workers were prepared. The traces show two causes. Some third replica of an edited component was always slow, so each change waited the whole 200 ms for its rehearsal; that wait is now 50 ms.
And a worker spent most of its rehearsals on the steps of unchanged consumers, which now [take one tick instead of four](screening-consumers.md#one-step-downstream). Neither gain has been isolated on separate machines.

The second was measured with the network of `sites-large`, whose steps take real time, on 15 workers and 12 cores. Each run has eight swaps of one conditioner. The runs alternated, with at most 3% steal time, and missed no cycle.

| median of a run, ms | four ticks | one tick |
| --- | --- | --- |
| From the last applied assignment until the last worker is prepared | 172; 156; 159 | 83; 74; 61 |
| From the submission until the commit | 367; 309; 335 | 290; 282; 219 |

With steps that take no time, as in `larkmoor`, a rehearsal's cost is the creation of its fork, and that change should gain little. A timeline of such a swap of 50 showed no wait for a timer, a tick or live inputs. In the 260 ms of the first
swap's preparation, the six workers rehearsed for 150 ms of CPU time, and their compilers ran for about 1,700 ms. Only nine classes were first initialized then, so a rehearsal at start-up would move little of that. It was not built.

## The first network

`larkmoor`'s first network was once seen to take 45 to 53 s, against 20 s in `4210232e`. In equal conditions the two are level, so the machine's other load is the probable cause. Each pair ran back to back, `4210232e` first.

| s: `4210232e`; now | first network | swap of 50 | one component |
| --- | --- | --- | --- |
| Six cores, before the changes above | 19.3; 19.3 | | |
| Twelve cores, with up to 14% steal time | 17.1; 16.9 | 1.99; 0.65 | 1.03; 0.32 |
| Twelve cores. Steal time reached 51% late in this pair | 13.6; 28.5 | 1.65; 1.50 | 0.84; 2.42 |

The last run missed 10,551 of 40,000 cycles, and the other three on twelve cores none. The swap of 50 still misses its 0.4 s: 0.2 s pass until the workers have the assignment, 0.2 s until the commit, and 0.25 s after it.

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
