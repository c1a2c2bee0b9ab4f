# The workers' share of a cycle

## Problem

At 2,000 substations the release spent 46 of 77 µs per cycle in workers, and a prototype 8. A cycle has 18 steps. Each of a worker's 4,000 replicas had about 25 cache lines that a tick
or a poll read, and all of them leave the cache between two ticks. One line costs about 25 ns here even when many misses overlap, and 160 to 350 ns when it is alone.

## Method

CPU time by thread from `/proc`, divided by the cycles, for 24 s after 30 s of warm-up; causes from async-profiler on one worker. The load is 2,000 substations at 20 Hz with uneven payloads,
12,000 probes, three replicas and nine workers, or a third of that on three workers. This machine's speed varies by 20% within minutes, so the builds of one comparison ran **at the same time**, on equal cores.
Runs with more than 0.25 stolen cores of six were discarded: five, in most of which the clusters fell behind.

## Each change

| change | worker event loop, µs per cycle |
| --- | --- |
| The replicas of a fragment share a `TickCursor`, and [polls and timers visit a watch list](status-reports.md) | 45.5 to 38.0 |
| The same, with histories, step times and wiring in the fragment's arrays | 45.8 to 31.4 |
| Prefetching one level of references at a time; no repeated stores of references; histories recorded inside the step | 31.1 to 29.8, with the mistake below. Collections: 1.27 to 0.91 |
| The same without the mistake; small states are copied for a snapshot; the disk is checked and its report sorted only where it has changed | 31.3 to 26.1 |

A history row holds the *newest* step of every slot, also of those that did not step. Rows of only the current hashes would be a third smaller, but a dispute needs the tick and the inputs of
a component's last step, however long ago that was.

**Mistake.** The prefetch read a component with `getClass() == Component.class`. The compiler knows that no object has an interface as its class, and removed the read: 8% of the loop.

**No gain shown.** `CheckpointTask` takes a checkpoint's snapshots while no live step is ready, because the profile has 2 µs per replica for them, at one tick for a whole region. In a connected grid of 660 substations on three
workers, neither it nor the former code had a slow tick at the checkpoints. Their slowest cycles took 40.5 and 24.8 ms with it, and 33.3 and 59.0 ms without, at unrelated ticks. [A larger grid](recovery-time.md#what-it-costs) later showed a gain.

## Against the release

32 otherwise idle cores without steal, ten for each cluster, both at once, with ahead-of-time profiles. One run each, before the heartbeats and `CheckpointTask`. They include the other changes since the release.

| µs per cycle | release: loop, all of a worker's threads | now |
| --- | --- | --- |
| Steady state, built-in probes | 44.2, 53.8 | 28.9, 36.5 |
| Steady state, probes in a JAR | 67.1, 99.5 | 27.1, 32.9 |
| 20 s with a swap of 50 components | 44.8, 63.5 | 26.9, 38.5 |
| 400 substations with pinned components, two replicas and a move of 2 GiB, on six cores | 145, 264 | 108, 176 |

With all roles, the third row is 8,299 and 12,500 cycles a second per core, and the fourth 2,808 and 3,872. The target of 25 µs for all roles is missed by far: they need 70 in the third row.

## What stands in the way

| share of the event loop | dense, large fragments | pinned, nearly one step per fragment |
| --- | --- | --- |
| The component's code, with its scattered reads and the CRC of its inputs | 25% | 7% |
| Prefetching | 13% | 3% |
| The rest of a step: inputs, budget, undo, history, clock, output | 25% | 9% |
| Publishing and receiving frames | 13% | 33% |
| System calls and TLS | 17% | 37% |
| Status and timers | 4% | 3% |

- A step still reads about 14 cache lines in ten objects, in no useful order. Merging `Instance` with `BoundComponent`, and `State` with `TableSet` and its first table, would save about 5% of the loop.
  Only allocating them in step order would let the hardware prefetch them.
- The clock is read once per step, for 3%. Timing groups of steps would hide which component had one slow step, so it stays.
- Copying a frame into its logs costs 1.6%, so frames with fixed slots were not built. A routine step allocates nothing.
- Small fragments pay for streams and sockets, not for steps. The remedy is fewer of them: one job for all components of a worker that have the same depth, whatever their other hosts.
