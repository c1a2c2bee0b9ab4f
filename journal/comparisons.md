# Comparing with other ways to change a running network

## Problem

The design claims to avoid the stall of a restart, the cascade of frozen neighbours, and the pause of a state copy. None of the three
had been measured on the same load, so nothing showed when the simpler methods are enough.

## How to run the alternatives

| option | verdict |
| --- | --- |
| Calculate the stall from the state size and bandwidth | Not evidence: it omits every cost that the formula does not know of |
| Add stop-and-copy and quiescence as modes of the cluster | The closest comparison, but it puts unused branches in the cycle path. Not built |
| Run the real components in one process, and check every command by sequential replay | Chosen. It leaves out replication, TLS and the input log, which favours the alternatives |

Delayed inputs are always absent in the alternatives, because the Flink job has no feedback edge. Waiting for them would spread
a stall to one more region per tick, so this too favours them.

## Flink

Flink 2.3.0, with these choices made up front and not measured separately:

- The MiniCluster stays up and has spare slots. The new job graph is built, and its components loaded, before the timing starts.
- One record holds a region's inputs of one tick, and one operator runs all 8 stages, so there is a single exchange.
- State is raw keyed state, streamed from off-heap memory to a native savepoint without a serializer.
- There are no periodic checkpoints, and object reuse is on.

The settings below were measured one at a time: 400 substations, 4 MiB, ten changes in one JVM on 2 cores, one run each. The first
change runs cold code, so it has its own column.

| settings | worst cycle of the first change, ms | of the other nine: median (range) | slowest cycle of a steady tick, median |
| --- | --- | --- | --- |
| Parallelism 2, buffer timeout 0, no slot delays | 664 | 175 (129 to 212) | 3.9 |
| The same with `slotmanager.requirement-check.delay` 50 ms and `slot.request.max-interval` 20 ms | 1,275 | 248 (171 to 313) | 4.1 |
| The same with a buffer timeout of 100 ms | 633 | 239 (121 to 427) | 52.3 |
| The same with parallelism 1 (chosen) | 588 | 121 (81 to 148) | 6.3 |

One task per core was a wrong guess: fewer tasks restart sooner, and the largest state belongs to one key anyway.

The first version passed its test with 2 MiB of state and failed at full size. Without a checkpoint directory, raw state goes to the job
manager's memory even for a savepoint, and that refuses more than 5 MiB. The test now has 8 MiB. The failure also showed that
"4 MiB" was 24 MiB in all, since each other estimator had 1 MiB. They now have 1 KiB in comparisons.

## First results

400 substations, fan-in 20, 2 cores, one run each. Flink had parallelism 2 here, and its `swap-50` was its cold first change.

| largest state | change | system | worst cycle, ms | stopped | blocked | missed |
| --- | --- | --- | --- | --- | --- | --- |
| 4 MiB | `swap-50-and-move` | Quiescence | 46 | 920 | 0 | 0 |
| 4 MiB | `swap-50-and-move` | Stop-and-copy | 17 | 51 | 0 | 0 |
| 2 GiB | `swap-50` | Flink | 3,242 | 2,400 | 2,400 | 26,800 |
| 2 GiB | `swap-50` | Quiescence | 46 | 827 | 0 | 0 |
| 2 GiB | `swap-50` | Stop-and-copy | 13 | 50 | 0 | 0 |
| 2 GiB | `swap-50-and-move` | Flink | 2,418 | 2,400 | 2,400 | 20,400 |
| 2 GiB | `swap-50-and-move` | Quiescence | 10,178 | 920 | 2,400 | 79,200 |
| 2 GiB | `swap-50-and-move` | Stop-and-copy | 9,215 | 51 | 120 | 3,660 |

Stopping 827 components for a swap of 50 cost no cycle. In one process, the whole procedure takes about one period. The cascade
matters when one member of the change is slow: then quiescence stalls all 20 regions, and stop-and-copy only one.

The two copies over loopback took 9 s and more, while Flink wrote and read the same state in 2.4 s. That is not a merit of savepoints.
On this machine, `scripts/benchmark roofline` touched 256 MiB in 163 ms and transferred it in 132 ms, which would be 2.4 s for 2 GiB.
The likely cause is that this virtual machine is several times slower to touch pages that it has not used recently; that was not
confirmed. On a 32-core machine that keeps its memory, the same code stalled for 0.9 to 1.1 s and Flink for 1.8 to 2.2 s.
`docs/benchmark-results.md` has those runs. Flink was not tuned again for that machine.
