# Load tests on a shared machine

## Problem

About forty load tests had to run on one 32-core machine with one disk. A missed cycle could come from the product or from a neighbour.

## Eight clusters on 4 cores each

This overloaded the machine. Missed cycles: rolling restart 5,318, rotation 428, replacement 8,010, five managers 31,851, flood and polling 0.
The other regions missed about 3,200 cycles each while one had no replicas, and a total outage ended 21.7 s after the last process was ready.

## Four clusters on 7 cores each

| time | runs that missed cycles | what else happened |
| --- | --- | --- |
| 08:04:26 | Main job, seed 2: 1,600. Five managers: 1,600, in the same four ticks. Rotation, whose window spans them: 1,227 | A run with 2 GiB of state deleted its data |
| 08:08:44 | Bad changes, seed 2: 916 | The same |
| 08:14:30 | Single faults, seed 1: 10,715 of its 11,115. Seed 3, in its warm-up | A benchmark was measuring the disk's write rate |
| 08:17:32 | Single faults, seed 3: 7,200 of its 7,321. Degraded nodes, seed 2: 7,321 | The same |
| 08:19:28 | Manager outage, seed 2: 491. Degraded nodes, seed 3: 759 | Not identified |

The runs over their limit were repeated once, unchanged, with such deletions and benchmarks kept away, and missed nothing. The 400 and 121 other
misses of the two single-fault runs are unexplained.

Deleting 2 GiB stalled an fsync on the same ext4 disk for 63 ms. Truncating the file in 64 MiB steps first gave 70 ms, so that code was removed.

## A real defect

A move of the only replica over 200 Mbit/s missed 30,214 cycles, nearly all in the 14 s after the transfer, while its neighbours missed none.

The first guess was that each 5 ms catch-up step delays every stage of a live cycle. `IdleWindow` moves such steps to the idle part of a period.
The next run missed 12,668, so that was not the main cause.

Even the fastest cycle of some ticks was 100 to 170 ms late, so the worker was not reading its sockets. Netty empties its task queue before it polls.
A completion that arrived during a slice queued the next slice, and a transfer keeps completions arriving. `RoleLoop` now keeps the turn open until
after the poll. The next run missed none. The gain of `IdleWindow` on top of that fix has not been measured.
