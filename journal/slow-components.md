# Slow components

**Problem.** In a pilot on the IEEE 118-bus case, an estimator that computes for 300 ms every 5 s was refused: "worker-0 needs 410.8 ms in each period of 50.0 ms". Forced in, it cost
2.8% of all cycles. On a worker of its own, its consumer found it absent in 36 of 652 ticks. [The manual](../docs/slow-components.md) has the semantics that replace this.

## Who keeps an output until it is due

| option | why, or why not |
| --- | --- |
| The worker, in the component's state, publishing it one tick before it is due | Gateways would need no rates to seal it. But they need them anyway to know which ticks to wait for, and the value would be at risk until the last moment |
| A direct edge between workers | An overrun would stall the consumer, or its replicas would disagree |
| **The gateways, in their subscription** | Chosen. The output is voted and on three machines as soon as the step ends, so a move or the loss of the workers afterwards costs nothing. A gateway that restarts subscribes from the release tick |

An ordinary delayed link follows the newest frame, and keeps 64 unconfirmed ones per publisher. After a long step a replica publishes all its waiting ticks at once, which would push the one frame that
matters out of those 64. So a slow link is ordered, and skips ahead only when a frame is over two ticks late.

Gateways wait for a due output until the input wait ends, as for any link. Not waiting at all would isolate protection better, but the bound of a step with `latency_ticks: 1` would then have 5 ms
of 50 left, so nearly none would be admitted. The consumers' bound includes the wait, and it happens once per outage.

## Holding

The sealed value carries its release tick, and `HeldInputs` keeps it in the consumer's state by the input's name. A stream identifier would not do: it changes when the consumer is rewired to another group.
The values are in the snapshot's header instead of a table, so no component's state format changes. A step without held inputs pays one null check. Signals use the same code.

## Preemption

The plan was to suspend a step in its budget meter. That fails: a loop counts in a local variable and reaches the meter only to abort, and a refill call in every loop would slow all components.
Real-time priorities are off on one core, and an unprivileged thread cannot regain a nice value. So the order is kept in user space: only the most urgent step is started, one that it interrupts is demoted to
the lowest priority, and its thread is discarded afterwards. The analysis does not trust the demotion, and charges an interrupted step as much as the urgent work itself.

## Admission

The classical test, R = C + Σ⌈(R + J) / Tᵢ⌉ Cᵢ, ignores phases, and so refuses four estimators that take turns. A second count uses them, and the lesser bound holds. Its first version let every earlier
job run until it was due, and every later one interfere. It refused 30 estimators on 12 workers at 72% utilization, with 3,292 ms against 3,040. Equal latencies run in the order of arrival, and three passes
shorten the earlier jobs to their own bounds, which admits them. In 80 random sets that were scaled to the limit of admission, the simulator's workers on one core had no late output.

## Measurements

Real processes on one machine, checked by an independent interpreter. One run each, unless a row has several.

| network | cores | missed cycles | late links | p50, p99.9 | time to apply |
| --- | --- | --- | --- | --- | --- |
| 80 substations, a step of 250 ms every 2 s and one of 2 ms every 0.4 s, on the workers of protection. Three swaps with a fault each, and a move | 6 for all nodes | 0 of 136,000 | 0 of 7,862 | 3.6, 35 ms | 2.5 to 2.8 s |
| The same, before the fix of the second copy | 1 per worker, 6 for the rest | 0 of 136,000 | 5 of 7,867 | 3.7, 48 ms | 1.8 to 3.4 s |
| The same, before the fix of steps that catch up; 4% steal | 1 per worker, 6 for the rest | 0 of 136,000 | 21 of 7,867 | 5, 88 ms | 2.4 to 3.4 s |
| The same, with both fixes; 4% steal | 1 per worker, 6 for the rest | 0 of 136,000 | 5 of 7,863 | 3.9, 40 ms | 2.3 to 3.4 s |
| 1,180 substations, 7,080 fast components, 30 steps of 250 ms every 5 s and 30 of 2 ms, on 12 workers. Swaps of three estimators, of 50 components upstream, and of three rates | 12 for all nodes | 0 of 1,062,000 | 0 of 60,536 | 12, 25 ms | 3.7, 6.2 and 3.5 s |

The links include the fast ones. The late ones on one core all fall into a pause of a second worker, 17 s after the restart of the first, which was still catching up.
A step of a fast component takes 576 to 686 ns without held inputs in the engine, and 624 to 693 ns with them (`StepBenchmark`, four alternating runs each), which is within the noise. `plan` takes 1.8 s for the large network. Most of the time to apply is the rehearsal, which runs a step of 250 ms five times.

## What failed

- **A rate that started "with the revision that contains it".** That spared the planner the epoch's number. Concurrent changes pass a group's revision on to later epochs, which moved the start, so a due output
  was dropped without a report. 7 of 150 seeds had wrong commands once the connected grid had slow components. Each rate now names its epoch.
- **Two rates with an output for one tick.** The newer one counts. A gateway that had not learned the activation yet offered the older one, and its estimate was merged into the decision. This case had been seen
  in the design, and judged too rare; seed 1527 had it. A gateway then offered an output only once it had the frames of all later ticks whose outputs could be due then too. That left [bug 561](bug-561-output-under-the-old-rate.md), whose fix replaced it.
- **An output without a consumer was kept for half a second**, so a consumer that was added before it was due missed it. The simulator found that when it began to require every slow output in time under single faults.
- **A switch from slow to fast waited for the last long step**, which cost 140 cycles with a step of 7 s. The managers now ask for an activation tick between two steps.
- **A late slow replica counted as the progress of its region**, so `status` showed 482 components without a quorum while no cycle was missed.
- **One slow copy caused the next.** On one core, a restarted worker copied 64 MiB in 6.9 s, judged a second copy faster than three steps of 250 ms, and took 4.1 s for it. A second fault then cost an output.
- **Steps that catch up came after all others**, in the order of arrival. A step of 2 ms then gained one period per step of 250 ms, and stayed late for as long as that one caught up. Only an overrun demotes now.
- **Checking every slow consumer** made a swap upstream of 30 estimators take 6.2 s, because each worker stepped seven of them in turn. A change now spends at most half a second on them.
- **A flipped bit in a sealed frame** made a held value shorter than its header, and the exception stopped the worker.

## Open

- On one core, one output of the long step was late in each of three runs, at that second fault. The restarted worker needs 7 s for its copy beside the compilers, and then rehearses the next version while it catches up.
- A rehearsal of a slow version runs on the lane that all rehearsals share, so other changes of those workers wait for it.
- A step that runs beside a rehearsal or a copy on one core gets a larger weight than those, but no priority. The analysis allows 10% for that.
- The region's cut waits for a running step, which lengthens the replay of its fast components after a total outage by up to the step's duration. The estimate of the recovery time omits that.

## A change of the rate waits before its commit

It first waited for the running step after the commit. A model that tested it found that an unrelated revert then took 30.8 s instead of 0.5, behind a step with a `wcet_us` of 10 s (bug 554).
