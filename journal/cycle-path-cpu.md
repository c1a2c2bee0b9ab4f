# CPU time of the cycle path

## Problem

Larkmoor's load should fit two cores. It took about 140% of a core on the workers' event loops and 58% on the gateways', or 14 µs
per step of a component that computes for well under 1 µs.

## Hardware

| | reference for this machine type | during these runs |
| --- | --- | --- |
| 12 loopback hops of 40 kB, p50 | 1.2 ms | 2.3 ms |
| 40 KiB write and fdatasync, p50 | 0.9 ms | 1.4 ms |
| Dependent load from a 256 KiB working set | not measured | 7 ns |
| The same from 4 MiB | not measured | 207 ns |

The shared last-level cache gave nothing, on the 2-core and on the 32-core machine alike. Thirteen processes evict each other's code
and data from the private caches, so each wake-up of an event loop cost 300 to 700 µs even at a tenth of the load. A tick has about 150
wake-ups, because every edge of the pinned network crosses processes.

## Profile

It is flat. Before the change below, the top frames were all first reads of an object (`ArrayList.elementData`,
`Subscription.findUpstream`, `StreamBuffer.getSizeBytes`). The kernel takes 18% of an event loop, and TLS 4 to 5%.

## What was tried

| change | workers' event loops, % of a core |
| --- | --- |
| Start: serial collector, C2 | 135 to 140 |
| Netty's pooled allocator, no bounds checks | 133 |
| Parallel collector | 118 |
| Arrays instead of lists, lazy discarding, and a read-only pass over each batch that overlaps its cache misses | 91 to 110 |
| C1 only, before and after the last two rows | 199, then 155 |

The three parts of the fourth row were not measured apart.

That left about 3,300 cycles/s per core, which does not fit two such cores.

## Second round

Grouping the samples by package gave a worker 65% per entry or step and 35% per message. A gateway had 35% in Netty and TLS, 15% in
the kernel and 12% in the codec. Independent loads from memory cost 8 ns per cache line, against 170 ns for dependent ones.

| change | measurement | kept |
| --- | --- | --- |
| `WorkingSet` and `Prefetcher`, a queue per tick instead of a heap, `Meter` cached by thread, and `TlsSocket` instead of Netty's channels | 4 cores, alternating: 3,335, 3,757, 4,017 cycles/s per core before; 4,922, 5,128, 4,979 after. Not measured apart. In the profile, Netty's Java code fell from 16% to 8% of a gateway | yes |
| `SlotPool`: tick-major slabs instead of two rings per stream. Polls skip settled replicas | The guess was that TLB misses took a quarter of a worker. Loading slots fell only from 7% to 5% of it, and the total was within the noise (82% of a core before, 78 to 87% after). It removes the growth of rings in the first seconds | yes |
| The rig on the parallel collector, with the ahead-of-time cache | Its event loop from 16% to 7% of a core, measured with the serial collector. A 16 MiB young generation paused it for up to 73 ms every 0.35 s, so it is now large | yes |
| Compile thresholds at a fifth | Slowest cycle of a change 58, 80, 57 ms before; 56, 47, 44 ms after | yes |
| C2 without uncommon traps, and with lower thresholds | p50 13 ms instead of 17, but the first network took 10 to 17 s longer, and on two cores 12,806, 19,071 and 0 cycles were missed while it compiled | no |
| `SCHED_BATCH`, `SCHED_FIFO`, 20 ms slices, or pinning, switched on one running cluster | Up to 35% fewer wake-ups saved at most 10%, about the drift of the machine | no |
| `SCHED_IDLE`, nice 19 or 0.5 ms slices for background threads | Three runs each, side by side. Nice 19 was slightly better and short slices worse, but runs differed far more than variants | no |
| One shared copy of the TLS library for all processes | No difference | no |
| A pause of up to 1 ms for a loop that wakes more than 1,000 times a second | 60 workers on a quiet machine: 545 against 531 cycles/s per core, and the same count of packets | no |
| Transfer chunks of 6 ms at the delivery rate | Before, a 2 GiB move on two cores ran in 64 KiB chunks, raised the workers' wake-ups from 1,600 to 4,300 a second, and took 52 s | yes |

### Congestion collapse

An overloaded cluster did not recover. Each gateway sent the payloads of all its expired ticks to both peers whenever a tick was decided
or expired, and the gateways' collectors took 30% of a core. A tick that is complete at a member needs no report, because that member
can propose it. Reporting only incomplete ticks cut the collectors to 3%, and the median latency of the same overloaded run from 11 s to 1.7 s.

### After the second round

Alone on two cores of the 32-core machine, three runs with four changes each missed no cycle, at 6,119, 7,290 and 7,532 cycles/s per
core. Five such clusters side by side reached 4,400 to 6,200, so the shared cache and memory are the limit.

A worker now spends 20% in the kernel, 5% in TLS, 25% waiting for prefetches, and the rest spread over hundreds of methods. Half the
load costs three quarters of the CPU time: much of it is per process and tick, because each JVM has its own copy of the compiled code.
With 60 pinned workers, a tick is 28,000 TCP segments, and the cluster needs 15 cores.

Not tried: one object per replica instead of about 40; one connection per pair of nodes, where delayed
acknowledgements would probably trigger tail loss probes; proposals that carry digests.

## Third round

With real-time scheduling, the 2-core machine missed no cycle, but left too little CPU time for the 2 GiB move. The figures are
percent of a core on the event loops, from single runs of `larkmoor` at a similar memory latency.

| change | workers | gateways |
| --- | --- | --- |
| Start | 90 to 103 | 37 to 43 |
| One step context per worker, no list reads in a step without a snapshot, a prefetch that nothing depends on, a generated codec, results routed by index, and timers that poll only due groups. Not measured apart | 71 to 83 | 27 to 31 |
| Prefetching the second cache line of large objects, shorter lookup loops, compact object headers, and C1 inlining up to 70 bytes | 61 to 72 | 23 to 30 |

From the first row, compact headers with inlining up to 100 bytes gave 84 to 88 and 34 to 36. Aligning objects to 64 bytes, so that
none spans two lines, gave 89 to 94 and 42 to 44, and was dropped.
