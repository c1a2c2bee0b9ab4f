# A gateway's packets

## Problem

On 499 machines a gateway with five groups made 36.7 socket writes per group and tick, and TCP added its acknowledgements. Each write cost the machine about 140 µs outside the node, so packets took
0.51 cores beside the node's 0.18. A load generator with 133 substations handled 12,000 segments a second, and its stalls caused about 2,900 of 6,807 missed cycles.

A group's inputs go to 21 workers, and each of them sends commands back. So 21 packets are the limit for that placement, if every acknowledgement travels with a frame. The target was 25.

## Acknowledgements

Linux delays an acknowledgement for 40 ms, but for no longer than the minimum retransmission timeout. [Setting that to 20 ms](packet-loss.md) had therefore doubled the packets. Two sockets on loopback, one of which sends every
50 ms while the other replies after a delay; segments per tick, over 240 ticks:

| reply after, ms | 20 ms: gateway; worker | 40 ms | the kernel's 200 ms (chosen) |
| --- | --- | --- | --- |
| 3 | 2.00; 1.00 | 2.00; 1.00 | 2.00; 1.00 |
| 15 | 2.00; 1.07 | 1.07; 1.00 | 1.00; 1.00 |
| 25 | 1.91; 1.96 | 1.00; 1.00 | 1.00; 1.00 |
| 35 | 1.21; 2.00 | 1.00; 1.52 | 1.00; 1.15 |

At 60 Hz every setting gave 1.00. Clearing `TCP_QUICKACK` after each write helped only for replies after about 8 ms, and costs a system call.

The connections between a gateway and a worker now keep the kernel's timeout, if the cluster has three gateways. Another gateway has a copy of each of their frames, so a lost packet delays no cycle. Between workers,
between gateways and towards clients, one loss can matter, and the timeout stays at 20 ms.

Taking inputs from two of three gateways was [tried before](stream-cost.md#sealed-inputs-from-two-gateways-removed). It cannot save packets, because the third must then acknowledge the commands with empty ones.

## Order and coalescing

Simulated with `--latency`: 100 substations, 3 gateways, 120 workers, 1.5 times the stalls, 40 µs per message, 10 s. That is the load of a gateway at full size. Cells are seeds 1 to 4; every row missed 3, 0, 0 and 0 of 20,000 cycles.

| option | p50, ms | p99, ms | batches of results per group and tick |
| --- | --- | --- | --- |
| In the order of subscription | 34.6, 31.8, 38.1, 36.1 | 64.7, 55.1, 64.9, 64.1 | 4.8 |
| **The own zone first** | 33.4, 30.3, 36.5, 34.8 | 63.5, 54.7, 63.7, 63.1 | 4.8 |
| The same, and only 8 distant peers per turn | 33.2, 30.3, 36.5, 34.7 | 63.5, 54.9, 63.4, 62.2 | 4.8 |
| Own zone first; results every 2 ms until half of the deadline | 34.3, 31.2, 37.4, 35.6 | 64.0, 54.5, 65.0, 63.2 | 2.1 |
| **The same, until three quarters** | 34.2, 31.2, 37.3, 35.6 | 64.7, 54.5, 65.1, 64.0 | 1.9 |

A worker uses the first copy of its inputs, which nearly always comes from its own site. Limiting a turn's distant peers gained nothing, and was not committed.

Coalescing results is a trade-off: it costs 0.9 ms of the median and nothing of the tail, and saves 60% of the packets to a concentrator. The simulator charges less than a third of a real packet's cost, and none for its
acknowledgement. Real cycles take 55 ms, so a limit at half of the deadline would rarely apply. A gateway that awaits no further command sends at once, and a substation with its own connection never waits.

Two smaller changes were not measured alone. A periodic renewal now waits up to 200 ms for a frame to the same peer, where it had been 0.75 packets per group and tick. A turn's votes and commands are now written before
its frames; they had waited in their queues while the frames to a hundred workers were written directly.

## All together

Real processes on one machine: one group, 24 workers, three sites, half of the step times, one run each. A gateway sent 52.0 segments per tick before and 40.8 after, and a worker 11.5 and 9.3. The rest are acknowledgements
to workers that reply within 10 ms, which is too early for the next tick's frame to carry them. At full size that takes about 30 ms.
