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
