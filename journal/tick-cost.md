# What a tick costs, by counts

## Problem

A cycle of 2,000 substations cost about 70 µs of CPU time, against a target of 25. The profile was flat, so this attempt counted events instead. The counts are for nine workers, three gateways and 100 groups.
The prototype is a compiled schedule without changes, faults or undo, and needs 11 µs.

| per tick | before | after | the prototype |
| --- | --- | --- | --- |
| Wake-ups of a worker's loop | 14 | 4 to 6 | |
| Wake-ups of a gateway's loop | 34 | 9 to 12 | |
| Timers that a worker sets in the kernel | 40, under `strace` | Two per wake-up, and one per 2 ms of work | None |
| Socket writes of a worker; a gateway | 33; 30, under `strace` | 12; 31 | One per peer and stage |
| Changes of a gateway's `epoll` set | 24, under `strace` | Not counted again | |
| Polls of each group | About 8 | The same | No groups |
| Fragments and steps of a worker | 33 and 4,000 | The same | One schedule |
| Messages with each payload between gateways | 6 | The same | 2 |
| Bytes that a gateway allocates | 2.7 MB | The same | None |

The wake-ups and writes of the two columns are from runs on different numbers of cores, and a loop that waits for a core coalesces more.

## Changes

Each figure is one run, in µs per cycle. The machine's speed drifted by 20% between runs, so builds ran at the same time unless stated.

| change | result |
| --- | --- |
| Large messages are encrypted without a copy to the queue. Batches grow to 48 KiB. Turns share the watchdog's timer. A frame visits fewer objects, and seal records merge in one pass | Together, at 660 substations: workers' loops from 24.1 to 22.8, and gateways' from 26.2 to 24.3. They were not measured apart |
| [Less code is optimized](optimized-code.md) | From 11,258 to 12,166 cycles/s per core at 660 substations with one change. With five changes, the compiler took 14 µs instead of 45, in consecutive runs |
| A subscriber's sources are runs of slots. Frames reuse the last buffer. Peers' clocks are read only for an old tick | No measurable gain |
| A gateway's young generation has 168 MiB instead of 42 | Its recent records had overflowed the survivor space, and 7 MB were promoted twice a second, in pauses of 9 to 14 ms. Now it pauses every 2 s for 4 to 6 ms, and promotes nothing. These two runs were not simultaneous |

**Costs.** The watchdog first samples a turn after 4 ms instead of 2. A gateway's initial old generation is 126 MiB smaller, and a collection during a backlog can have four times as much to copy; that was not measured.

**Not kept:** "Read the sockets before a worker sends its delayed batches". With small fragments it saved 15% of the writes and no CPU time, and the median latency rose from 13.6 to 14.8 ms.

## Result

Three alternating runs of release 0.1.0 and of "Let the first network of a test wait for a slow election", on an otherwise idle machine with 32 cores. The gain includes all work since that release.
The dense load had 16 cores, and the pinned one 8, at the same time. The other 8 ran the first version (`1c8edcc`) beside the release, and the prototype beside the new build. So the release had the busier neighbor, and 0.2 to 0.6% of steal against under 0.1%.

| load | build | cycles/s per core | missed | p99.9 inside changes, ms | outside |
| --- | --- | --- | --- | --- | --- |
| 2,000 substations, one swap in 20 s | Release | 9,905; 8,866; 8,743 | 0; 0; 840 | 57; 57; 169 | 37; 46; 36 |
| | New | 16,698; 15,785; 15,450 | 0; 0; 0 | 35; 32; 45 | 29; 48; 24 |
| | Prototype, without the swap | 82,645; 78,431; 77,821 | | | |
| 400 pinned substations, five changes in 70 s | First version | 5,855; 5,585; 5,581 | 0; 0; 0 | 21; 22; 22 | 10; 22; 16 |
| | Release | 3,156; 2,672; 2,698 | 0; 0; 220 | 24; 41; 37 | 20; 31; 76 |
| | New | 4,707; 4,675; 4,399 | 0; 0; 0 | 19; 25; 21 | 25; 18; 14 |

**The targets are missed.** The dense load reaches 20% of the prototype instead of 30%: a cycle takes 36 µs in workers, 22 in gateways and 6 in managers. Without the swap, one pair of consecutive runs on 12 cores of a busy machine took 54 µs against the release's 85: workers 28 against 51, gateways 23 against 24, and managers 4 against 10. Two earlier runs of similar builds took 51 and 71 µs.
The pinned load reaches 0.84 times the first version instead of 1.25. Its median tail inside changes equals that version's here, but its worst is higher, and that version has had 10 to 13 ms when it ran alone.

## What stands in the way

The last profile of the loops at 2,000 substations:

| gateway | share | worker | share |
| --- | --- | --- | --- |
| Polls of groups, of which starting ticks is 12% | 29% | Steps, of which the components are 16% | 36% |
| TLS and system calls | 27% | Prefetching the states of the next steps | 15% |
| Frames of commands, and delivery | 12% | Publishing frames | 10% |
| Encoding, decoding and handling votes | 11% | Sending | 9% |
| Admitting and logging records | 8% | Receiving | 9% |
| Input intake | 6% | `epoll` | 5% |
| Status | 3% | Status | 3% |

- **25 µs.** Steps and their cache misses alone take about 10 µs, and a gateway's TLS and system calls about 5. The rest is per group and per fragment. It needs one record, vote and frame per set of hosts, from which a late group is
  omitted. That changes sealing, activation and the stream protocol together, and was not built. Hashes in votes would save four of six copies, but cost a round when the members' inputs differ, which is the case that votes with payloads exist for.
- **Pinned components.** A worker's fragments have about one step each, and it writes to sockets 77 times per tick, where its stages and peers need about 45. Fragments across regions would let one region stall another.
- **The tail** during changes consists of young collections of 8 to 20 ms in workers, the time to reach their safepoints, and syncs.
- **Step time.** Over a plain JVM, the kernels took 1.0 (WLS), 0.8 (power flow), 2.3 and 1.5 (Kalman, two runs), and 4.1 and 4.3 (a relay written with streams, 96 to 100 µs against 22 to 25). The target is 1.6.
  The likely causes are the metering of streams, and that 20 calls a second are too few for the optimizing compiler. A warm-up in the background was not built.
- **A connection per substation** is [still bound by system calls](client-loops.md#what-stands-in-the-way-of-2400-at-60-hz). Nothing was changed there. With 660 substations on four busy cores, the nodes took 196 µs per cycle and the rig 95. That saturated the cores:
  half of the cycles were missed, and the clients reported them so late that the rig counted a violation.
- **Two cores** are in [bug 11](bug-11-lateness-after-a-fault.md#with-fewer-system-calls).
