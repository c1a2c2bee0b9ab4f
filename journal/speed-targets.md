# The speed targets: where they stand

## Method

An otherwise idle virtual machine with 32 cores ran release `4210232e` and "Give a saturated client the priority of the nodes' loops" alternately, three times each, with a new seed. The dense load had 12 cores, the pinned one 8,
and the step times 4, all at once. The other 8 ran the first version (`1c8edcc`) beside the release, and the prototype beside the new build. The first pair of runs had 1.3 to 2.7% of steal time, and the others at most 0.5%.
Rows that name another method have fewer runs.

## Results

| measure | release | now | target | |
| --- | --- | --- | --- | --- |
| 2,000 substations with one swap: cycles/s per core | 7,546; 8,781; 8,614 | 15,507; 17,586; 17,441 | | |
| The same, over the prototype's 79,602; 89,485; 86,393 | 10% | 19%; 20%; 20% | 30% | Missed |
| The same, in µs per cycle | 133; 114; 116 | 64; 57; 57. Without the swap it was [54](tick-cost.md#result), and not measured again | 25 without the swap | Missed |
| 400 pinned substations: cycles/s per core, over the first version's 4,941; 6,776; 6,242 | 0.56; 0.48; 0.51 | 0.84; 0.72; 0.76 | 1.25 | Missed |
| Their p99.9 inside changes, ms. The first version: 113; 17; 19 | 37; 24; 28 | 21; 22; 24 | No higher | Missed |
| The same load on two cores, one run with its data in memory | Late | No cycle missed, but the move of 2 GiB took 53 s and ended after the load. Single faults were not run again | A pass | Missed |
| Step time over a plain JVM: the Kalman filter | 5.2; 4.8 | 1.6; 1.7; 1.3 | 1.6 | At the limit |
| The same for the relay with streams | 3.6; 5.1 | 3.3; 3.4; 3.6 | 1.6 | Missed |
| A connection per substation, one run on 32 cores | 1,600 missed everything on ten cores | 1,600 at 20 Hz: none missed, and p99.9 26 ms | 2,400 at 60 Hz | Missed |
| 60 inputs of 64 KiB overload the gateways, one run on six cores | Every region misses | The other 340 substations missed 9.5%, and the 60 missed 69% | Only those miss | Missed |
| 400 substations at 120 Hz on 32 cores: missed cycles of 720,000 | 1,100; 1,363; 460, in an earlier series | 0; 0; 0. But 5, 11 and 25 delayed inputs were late in the swap of 50, which exceeds the limit | 0 | Met for cycles only |
| 360 connected substations at 60 Hz in three sites: missed of 1,944,000 | 2.6%, measured earlier | 0 at 0.1% of steal time; 550,471 at 8% | 0 | Met on quiet cores |
| 900 irregular substations at 60 Hz, three changes: missed of 1,080,000 | | 53 in one run; 43 to 1,702 in six runs before [the shorter start](start-up-time.md) | 0 | Missed |
| CPU time of a JAR over the same code built in | | +0.5, +1.1, +1.8, +3.6, +2.2 and -3.1% | 10% | Met |
| CPU time of tracing | | +3.0, -0.2 and +7.1% | 3% | Not shown |

The release's first step times are omitted, because its plain JVM was four to six times slower than in the other runs. The last two rows had 400 substations with uneven payloads, in four simultaneous clusters of which two ran JARs,
for 15 s after 30 s of warm-up. They alternated with a build that records, stores and polls no trace. The machine drifted by more than tracing costs, so the [profile's 3.1%](tracing.md#cost) remains the better figure.

## The last profile

160 substations at 120 Hz, as shares of each event loop. [The profile at 2,000 substations](tick-cost.md#what-stands-in-the-way) has the same shape.

| gateway | share | worker | share |
| --- | --- | --- | --- |
| Socket calls and `epoll` | 30% | Steps | 29% |
| Polls of groups | 19% | Socket calls and `epoll` | 23% |
| TLS | 11% | Prefetching states | 11% |
| Frames of commands, and delivery | 14% | Publishing frames | 9% |
| Input intake | 4% | TLS | 7% |

## What stands in the way

- **CPU time per cycle.** No function of the product has more than 5% of a loop. The rest of the gap needs [one record, vote and frame per set of hosts](tick-cost.md#what-stands-in-the-way), which is a change of three protocols.
  Pinned components cost 148 to 174 µs in workers against the first version's 104 to 147, because each fragment has about one step. The 77 socket writes per tick were not reduced.
- **The tail in changes.** The irregular grid missed nearly all its cycles in the first swap. Its slow cycles spent 6 to 19 ms waiting for their worker and 8 to 19 ms in transit, against 1.5 and 3 ms. Workers compile for half a second each then.
  Some runs waited 35 to 66 ms for a safepoint, but one missed 1,426 cycles with no pause over 12 ms, so collections are not the whole cause. It was not isolated.
- **Steal time.** The connected grid at 60 Hz keeps 11 cores busy. With 8% stolen, it missed nothing in three swaps, fell behind in the fourth, and had not recovered at the end ([bug 11](bug-11-lateness-after-a-fault.md)).
- **Two cores.** The loops take most of them, and the move gets the rest.
- **The relay** has run about 400 times when it is measured, and the plain JVM's copy for 3 s in a loop. [No cheaper charge reaches the target](call-graph-metering.md#results). It needs steps in the background, which were not built.
- **A connection per substation** costs gateways 137 µs per cycle. 144,000 cycles a second would take 20 cores there, and [as many in the clients](client-loops.md#what-stands-in-the-way-of-2400-at-60-hz), so that size was not tried again.
- **An overloading group** is [refused by a limit that follows the latency](load-shedding.md), so the others miss whenever the limit is too high. This run missed more than the earlier ones, which had quieter neighbors; the cause was not examined.

## Changes

**Retained frames are in chunks.** At 120 Hz, 24 of the 30 MB that a worker allocated between two collections survived. Each `FrameLog` grew by doubling one buffer, so it allocated up to four times what it retained. It now adds chunks of 64 KiB and reuses them.

| workers' pauses in the measured period, three alternating runs | before | after |
| --- | --- | --- |
| 120 Hz: count; total ms | 32, 39, 41; 279, 383, 413 | 24, 24, 24; 210, 226, 226 |
| 2,000 substations at 20 Hz | 33, 33, 29; 390, 402, 318 | 33, 28, 29; 371, 326, 360 |
| The irregular grid | 72, 75, 79; 707, 518, 513 | 63, 61, 64; 657, 621, 630 |

Only the first row is a gain. The median pause is about 1 ms longer, and no gain in missed cycles or CPU time was measured. The first two rows ran beside two saturated clusters, which made them miss cycles with both builds.
A young generation of 120 MiB halved the count again, but raised the median pause from 9 to 22 ms, and was not adopted.

**A saturated client keeps its priority**; see [bug 287](client-overload.md#a-connection-per-substation-on-saturated-cores).

**Seen, and not changed.** The training run writes no incremental snapshot, so a worker loads those classes at its first one, partly on its event loop, which took 13 ms. A second series for the chunks was void, because two rigs shared an output directory.

## The regression benchmark

`scripts/benchmark regression` ran on 200 substations with a warm-up of 6 s. With JVM options that raised the CPU time from 276 to 966 µs per cycle, it exited with 1 and named three measures. With options that changed nothing measurable
(520 and 518 µs), it exited with 0. A slowdown of exactly two was not produced; its tolerance is 15%.
