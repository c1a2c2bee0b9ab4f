# What limits a move of 2 GiB

## Problem

A move of 2 GiB between workers on one machine took 12 s, while loopback TCP carries 2 GiB in 0.8 s.

## Measurements

CPU time of each stage outside the transport, for 2 GiB in chunks of 512 KiB, with the compiler that nodes use; one run on a
2-core virtual machine:

| stage | seconds |
| --- | --- |
| Allocating the chunks | 0.14 |
| Reading the snapshot | 0.92 |
| CRC-32C, once | 0.08 |
| Filling the new state | 7.69 |

The suspects were a CRC without its intrinsic and the snapshot's write barrier. Both were wrong: a step of 4,000 writes took
3.2 ms without a snapshot, and 3.2 and 3.6 ms with one. The fill is the first touch of new memory.

Huge pages then looked like the cause. Touching 2 GiB took 8.19 and 8.47 s with them, and 1.22 and 1.51 s without. But
`/proc/buddyinfo` showed gigabytes of free fragments below 2 MiB, and six successive GiB of small pages took 0.74, 0.66, 0.66, 0.64,
4.33 and 4.26 s. So only the fragments are fast, presumably because the hypervisor takes back whole free blocks only. Other memory
costs about 4.2 s per GiB at either page size.

## Decision

Huge pages and the transfer pipeline stay. The destination already touches memory while up to 8 MiB of further chunks are in flight.
Touching with several threads was not tried, because on 2 cores it would take the CPU from cycles.

A roofline's first touch is too optimistic on a machine with fragmented memory. `scripts/benchmark state` measures it before and after the run.

One run of that benchmark overlapped with builds at normal priority, and had one replica per component. Its first transfer took
49 s, and 17,438 of 48,800 cycles were missed; the causes were not separated. Its two later transfers, after the load had ended,
took 7.3 and 13.5 s.

## On two cores, under load

`larkmoor` moves two replicas, and its load ends 41 s after the submission. The machine has no idle time meanwhile, so the move takes
its CPU time divided by what cycles leave. `Pacer` paused it for at most 64 ms. One run each, seed 4:

| | huge pages | page size by measured cost, and larger socket buffers |
| --- | --- | --- |
| Filling both states, CPU s | 17.0 | 12.2 |
| TLS, TCP and copies on the four bulk loops, CPU s | 7.8 | 6.9 |
| Reading the snapshots, CPU s | 2.2 | 1.4 |
| Submit to applied | 48.2 s | 39.4 s, beside a checkpoint of 2 GiB |
| Missed cycles | 326, none during the move | 0 |
| Verdict | Too slow | Pass |

The first build had no ahead-of-time cache. The same event loops used between 81% and 126% of a core within the second move, because the
machine's speed drifts. That is more than the difference between the columns, so this pass has no margin.

**Page size.** This reverses the decision above for restored states. `PageSizePolicy` times each 2 MiB, and takes small pages while they cost
less than half. In a C program, touching cost 4.37 s per GiB with huge pages and 0.75 s with small ones, and a dependent random read took 292 and 429 ns. So such
a replica steps more slowly afterwards. The gain lasts only as long as the free fragments: filling 2 GiB took 3.5 to 7.3 s in four runs,
against 8.5 s. A freshly booted machine has few, and where huge pages are cheap nothing changes. Initial and migrated states
keep huge pages; with the same policy they would use up the fragments before a move or a repair needs them.

| option | result |
| --- | --- |
| Bulk socket buffers of 576 KiB instead of 128 KiB | The second row, but the gateways' loops were 6% cheaper in that run too. Reverted, because a partial write would copy more |
| `MADV_POPULATE_WRITE` | 4.35 and 0.59 s per GiB. Not used: a preempted background thread would hold the address space's lock |
| Chunks of 1 MiB | Not built. One would queue for 42 ms on a link of 200 Mbit/s |
| Direct I/O | Checkpoints use it already, and a destination writes nothing during a transfer |

## `hot-state` does not fit on two cores

Its migration took 30 s of CPU time, and its move about 25 s. They have 87 s, so they need 63% of a core, and got 26% to 39% for most of the
migration in the second run. Planning a first change took up to 15 s for the same reason.

| run | migration | move, from its preparation | missed of 720,000 |
| --- | --- | --- | --- |
| 1 | 44 s | 74 s | 84,979, in an overload from 27 s into the transfer |
| 2 | 108 s | 34 s, after the load | 57,779, in an overload during the migration |

Both are worse than the 3,128 of an earlier run. The first overload began in the second of a gateway's full collection, which was
blamed, but the second had none. The remaining guess is that real-time threads, at about 165% of 200%, saturate the machine when it slows down.

`CatchUpLimiter` was built for the earlier guess, that catching up demotes a worker's loop. In a run with the move alone, those loops then used 41% of a core over 6 s.
But every catch-up came after the load had ended, so its effect on cycles is not measured. It also slows a component whose replicas are all behind.
