# Bug 11: a busy cluster stays late after a fault

**Open.** It was known from the scenario runs in [the cost of small fragments](fragment-cost.md).

## Suspected causes

1. **A refused tick costs almost as much as an accepted one.** Its empty frame still passes every fragment and link, and steps are only 17% of a worker's time.
   In the collapsed run below, about 90% of the inputs were refused for 45 s, and the cluster still did not recover.
2. **A group that is less than a second behind refuses nothing.** Its backlog drains only by the spare CPU time. `LatenessAfterFaultTest` shows this as an expected
   failure: at 99% utilization, a command takes 355 ms a minute after a pause of 0.85 s. Without the pause, it is on time.

The simulator charges CPU time only for steps, and its nodes share no cores. So no test shows the first cause, or the collapse itself.

## Attempts

- **A:** while a group refuses inputs, it publishes its empty ticks as one range per second.
- **B:** late ticks count towards the backlog until it is empty or a command is on time, so that a second of lateness starts a refusal.

Each row is one run on pinned cores of a busy 32-core VM. Shares of cycles are from a sample of the substations, except for `repair` and `multiple-faults`.

| load | cores | code | result | utilization | steal |
| --- | --- | --- | --- | --- | --- |
| 20 regions, all workers paused for 15 s | 2 | unchanged | Late from the cold start; never 5% on time in 5 s | 91% | 1.0% |
| The same | 2 | A and B | 60% on time before the pause; after it, between 0 and 86% | 92% | 0.5% |
| The same, warmed on 4 cores | 2 | unchanged | On time on 4; late within 6 s of the move to 2, before any fault | 100% | 0.1% |
| The same | 3 | unchanged | Uses 2.4 cores. On time 2 s after the pause, then late in spells, by up to 365 ms | 91% | 0.1% |
| The same | 3 | A and B | On time 5 s after the pause; late in spells before and after it | 96% | 0.8% |
| `repair`, seed 2 | 2 | unchanged | 8% on time; stopped after the load | not recorded | not recorded |
| `multiple-faults` | 2 | unchanged | 32 of the first 127,118 cycles on time; stopped | not recorded | not recorded |
| `single-faults` with 12 regions | 2 | unchanged | On time before the first fault. Collapsed: under 10% on time in the last 45 s | 98% | 1.0% |
| The same, at the same time | 2 | A and B | No collapse, but only 61% on time in the last 45 s | 98% | 0.8% |
| The same, later | 2 | A | Late from the cold start. Collapsed: 13% on time in the last 48 s | not recorded | not recorded |

Twenty regions do not fit two of these cores even without a fault, so those rows say nothing about recovery. The spells on three cores overlapped in two
separate clusters, which suggests that the machine's speed varied. The `single-faults` runs were stopped after their load, with changes still waiting. Their faults follow
the changes' progress, so they did not get the same faults at the same times.

Neither attempt was kept, because neither brought the cluster back on time, and single runs cannot show a smaller gain. That A alone still collapsed speaks against the first cause as the only one.
B also refuses inputs of a group that
is only slightly late. A delays a refusing group's activations and delayed outputs by up to a second.

## With cheaper workers

After [the workers' share](worker-cycle-cost.md) fell, on two pinned cores without steal:

- The main job, with 400 substations, needs 1.4 to 1.7 cores for its nodes. It missed no cycle outside changes or in four of five changes, but 17,490 in the move of 2 GiB, where one worker's ready fragments waited for a second. The cause is unknown.
- The scenario with single faults did not finish within 340 s, in two runs. Its changes took up to a minute each, and a restarted gateway refused connections for over ten seconds.

The worker's loop needs 86 to 113 µs per cycle there, and steps are a fifth of that. So the bug stays open.

A wrong guess was that `JobScheduler` prolongs lateness by pausing between slices of catching up. With 200 substations on two cores, four pauses of all workers for 0.3 s missed 5,173 cycles as it is, 4,916 without
pauses in the last second of a backlog, and 4,692 with a constant share. That is one run each, and the four pauses of one run differed by more. Nothing was changed.

## With fewer system calls

After [the work on counts](tick-cost.md), on two pinned cores of a busy machine, without steal. Each row is one run of the main job, with 560,000 cycles.

| build | disk | missed | the move of 2 GiB | cycles/s per core |
| --- | --- | --- | --- | --- |
| Before | In memory | 32,617, in the move | | |
| After | In memory | 0 | 18 s | 5,326 |
| After, with the optimizing compiler forced on | In memory | 0 | | 5,208 |
| After, at a load average of 120 on 32 cores | Shared | 320,553; a vote's sync took 85 ms | 85 s, with its wait in the queue | 4,375 |
| After, at a load average of 55 | Shared | 6,185, all in the move | 58 s | 4,472 |

So the job fits two cores only while they are fast, and leaves the move almost nothing.

The first nine single faults still collapse: one run missed 316,725 cycles, and two did not finish in 300 s. The loops take about 1.45 cores, and the restart of a node takes 4 to 6 s of CPU time, of which compiling is 1 to 3 s and touching the heap 1 s.
The bug stays open. A cheaper start would be the next step: without the replay of trained profiles, it took about 1 s less.
