# Hedged frames and leaderless sealing under real stalls

## Question

In the simulator, hedged frames and sealing without a leader miss no cycle of 40 substations on 60 stalling workers. Does that hold with real processes?

## Method

One 32-core virtual machine runs all nodes in three sites. An outside script stops and continues each node's process at random. The run has eight swaps and 88,000 cycles.
The release `4210232e` and the commit "Use the optimizing compiler in every role, with trained profiles" ran alternately. That commit has tracing, hedged frames, the new sealing and the first version of the new
placement, so no remedy is measured alone here. Steal is the time that all virtual cores waited for the host, for the new code over both of its scenarios.

| seed | code | steal, s | missed | in the worst change | p50, ms | p99.9, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Release | 1,539 | 26,700 | 3,804 | 81.5 | 289 |
| 1 | New | 94 | 751 | 0 | 27.9 | 757 |
| 1 | New, one connected graph | | 1,526 | 0 | 33.1 | no command |
| 2 | Release | 463 | 1,508 | 639 | 34.5 | 173 |
| 2 | New | 324 | 578 | 112 | 30.6 | 131 |
| 2 | New, one connected graph | | 40 | 40 | 30.0 | 76 |
| 3 | Release | 4 | 104 | 14 | 36.9 | 101 |
| 3 | New | 10 | 120 | 120 | 28.9 | 120 |
| 3 | New, one connected graph | | 8 | 0 | 33.8 | 77 |

No run had a wrong command. Only the last is within the limit of 0.1% in every window.

## Reading

The steady tail has improved: in the quiet pair, the release's p99.9 is 76 to 111 ms in the eight change windows, and the new code's is 55 to 99 ms in seven of them.
But the totals have not. The new code's misses come in a few bursts, whose counts of 40 and 120 suggest whole ticks of every substation, and some cycles have no command. Independent stalls of single nodes
would not do that, so the cause is probably common to all: the load generator, the shared disk, the host, or all gateways at once.

## Is it the compiler?

The guess was the stall of a real-time thread beside the optimizing compiler ([trained-compiler.md](trained-compiler.md)). A later commit ran alternately with and without that compiler in gateways, managers and the rig.

| seed | compilers | steal | missed | in the worst change | slow cycles that waited for a vote's fsync; mean waits |
| --- | --- | --- | --- | --- | --- |
| 1 | Baseline | 8.8% | 2,695 | 745 | 30%; 49 to 145 ms |
| 1 | Both | 4.9% | 1,721 | 23 | 41%; 163 to 410 ms |
| 2 | Baseline | 5.8% | 554 | 20 | 31%; 68 to 324 ms |
| 2 | Both | 0.0% | 0 | 0 | 9%; 33 ms |
| 3 | Baseline | 0.1% | 295 | 0 | 49%; 68 to 137 ms |
| 3 | Both | 6.3% | 944 | 290 | 14%; 277 ms |

The bursts do not need that compiler, and the rig sent no input later than 11 ms. Every missed cycle had a late command, so the cycles without one did not recur. For each seed, the run with more steal missed more.
The traces point at the gateways' fsyncs, which share one disk here, but they cannot tell a slow disk from a process that is stopped during the call.

## Is it the disk?

The commit "Describe sliced reconciliation and the commit rule" ran beside probes that were never stopped: one that syncs 4 KiB every 20 ms, and a timer on each core.

| seed | data directories | steal | missed | p99.9, ms | probes over 25 ms: fsyncs; timers |
| --- | --- | --- | --- | --- | --- |
| 1 | Disk | 0.8% | 0 | 65 | 0; 0 |
| 1 | Memory | 0.1% | 0 | 63 | 0; 0 |
| 3 | Disk | 0.2% | 0 | 68 | 1; 0 |

All three passed. So the stopped processes and the cluster's own writes do not stall the disk, and fsyncs cost the median cycle about 1 ms. The bursts did not recur on this quiet host, so their cause is not isolated: it may be the host, or something that the newer code has cured.

The commit "Record the runs on 499 machines with relocation" then ran twice with the same probes, none of which took 25 ms:

| run | steal | missed | in the worst change | p99.9, ms |
| --- | --- | --- | --- | --- |
| Seed 2, with twice the stalled time | 2.4% | 72, or 0.08% | 12 | 89 |
| Seed 1, one connected graph | 1.4% | 0 | 0 | 75 |

The first misses its aims of 0.05% and 85 ms. Both of its bursts began with a frame that took 98 or 149 ms from one worker to another.
