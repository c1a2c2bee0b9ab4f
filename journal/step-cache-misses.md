# The cache misses of a step

## Problem

With thousands of components on a worker, each step finds its objects evicted since the last tick. A probe's step takes about 110 ns when they are cached, and 740 ns when they are not. They form a chain
(`Instance`, `BoundComponent`, `TableHandle`, `State`, `TableSet`, `StoredTable`, the words), and one miss cost 160 to 350 ns on this machine.

## Results

Nanoseconds per step of 4,000 probes in shuffled order, with 64 MiB of other memory read between ticks. The variants alternate in one JVM, because the machine was also running builds. Each row includes those above it.

| variant | three runs |
| --- | --- |
| Before | 725, 750, 753 |
| One undo log per thread, instead of one per state | 655, 689, 677 |
| The leak detector's countdown in `BoundComponent` | 607, 664, 643 |
| `Instance.prefetch` for 64 instances before their steps | 456, 477, 495 |

Two other runs showed no gain without the prefetch (641 and 630 ns before, 664 and 622 after), and 456 and 521 ns with it. A JAR component went from 644 to 621 ns, and to 551 with the prefetch.
`scripts/microbenchmark StepBenchmark` generates this load.

`Program` prefetches 32 steps at a time. In a cluster of 1,000 substations at 20 Hz on three workers, with about 90 steps per fragment, a temporary patch enabled that in a random half of the ticks.
The time per step of `Program.run`, without calls over 300 µs, was 755 to 869 ns without it and 632 to 751 ns with it, in 18 windows of 10 s. The medians were 779 and 665 ns. The first seconds were no faster.
The recorded duration of a step excludes the prefetch.

## Failed attempts

- Caching a table's words in its `TableHandle` saves two objects, but took 693 ns against 664.
- A prefetch that also read the off-heap records was no faster.

Merging `Instance` with `BoundComponent`, and `State` with `TableSet`, would save two more misses. It was not tried. [The workers' share of a cycle](worker-cycle-cost.md) continues this work.
