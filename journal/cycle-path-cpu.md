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

## Where it stands

About 3,300 cycles/s per core, or 2.4 cores for Larkmoor's load before the rig's own share. That does not fit two such cores. Not tried:

- Flat, tick-major arrays for all small replicas of a worker, in place of about 40 objects each.
- A direct path from socket to TLS to role, without Netty's pipeline and the reflective codec, which are about a third of a gateway's time.
- One connection per pair of nodes instead of one per direction, so that TCP acknowledgements travel with data.
- Proposals that carry digests, since every gateway has each input already.
