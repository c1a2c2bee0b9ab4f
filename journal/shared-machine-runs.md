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

## Four clusters on 8 cores each, at `8712ed5`

Eighteen fault runs took 765 s from one work queue, with 388 core-seconds of steal. Sixteen passed. The recoveries from an empty and an old disk
missed 41,152 and 26,059 of 440,000 cycles, evenly over all regions, with no wrong command. Both ran from about 460 to 580 s. The third multiple-faults
run, from 402 to 566 s, also missed more outside changes than the other two: 11,652 against 200 and 1,757. That suggests a common cause, but the run with five
managers, from 501 to 604 s, missed none. Steal was not recorded over time, and the histories were not kept.

In a second batch, with 1 core-second of steal, `scripts/load-test replace` reached the batch's time limit after 139 s and gave no result.
The swaps of 1 MiB in `scripts/benchmark state` took 2.7, 3.7, 5.3, 6.7, 7.0, 10.5, 11.9, 14.8 and 18.0 s, and those of 2 GiB as long.
