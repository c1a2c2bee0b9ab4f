# Two builds in one cluster

## Question

On 499 machines, the connected graph missed 1 of 520,000 cycles [on quiet hosts](full-size-with-spare-gateways.md), and 10.5% and 1.1% [with a later build on busy hosts](full-size-before-the-release.md). Is that the hosts, or a regression?
Hosts differ between clusters, so the two builds must alternate in one. It needs the full size: the misses come from the slowest of 100 host lists, and from hundreds of relocations.

## Method

The machines and the load are those of the earlier runs, but each load generator has 8 cores instead of 2. The old build is that of the quiet hosts, "Add an example of a control room with 118 buses". The new one is that of the busy hosts, "Give a saturated client the priority of the nodes' loops".
Each ran with its own rig, in three shards of the default kind, and from empty data directories. A run started every 155 s, in the order of the table. The independent checker found no violation in any.

These hosts were busy too. Without the product, a timer was 2.9 ms late at p99, a round trip within a site took 2.6 ms and 12 ms at p99, and an fsync 0.8 and 10 ms.
Results were copied off the machines while the next run's nodes started. **Before the last run, that copying lasted through the warm-up**, until about the first measured second.

## Results

| build | missed of 520,000 | in the worst swap | p50, ms | swaps, s | steal of the median worker; gateway | steal of the three generators | relocations proposed | packets per second of a worker; gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Old | **5.2%**: 26,965 | 2.2% | 61 | 1.7 to 2.1 | 2.6%; 7.4% | 9, 41, 15% | 183 | 541; 3,511 |
| New | **1.8%**: 9,132 | 2.8% | 61 | 1.3 to 1.6 | 3.8%; 12.7% | 11, 24, 13% | 265 | 497; 3,254 |
| Old | **5.2%**: 27,040 | 10.6% | 63 | 1.9 to 2.2 | 3.2%; 9.7% | 5, 38, 20% | 214 | 550; 3,638 |
| New | **5.8%**: 30,295 | 4.7% | 65 | 1.7 to 2.0 | 4.6%; 5.8% | 20, 47, 15% | 287 | 510; 3,238 |
| Old | **3.8%**: 19,724 | 8.8% | 64 | 2.0 to 2.7 | 3.9%; 11.2% | 7, 40, 22% | 278 | 552; 3,668 |
| New | **12.3%**: 63,724 | 18% | 70 | 2.4 to 7.1 | 4.1%; 10.4% | 13, 47, 7% | 462 | 551; 3,660 |

**The hosts explain the step from one miss to several percent.** The build that missed 1 cycle at a median of 45 ms missed 3.8 to 5.2% here, at 61 to 64 ms.

**A smaller regression is not excluded.** The new build has the best run and the worst, and a mean of 6.6% against 4.7%. Three runs each cannot resolve that, since the misses roughly follow the steal time of the second generator, which differed between them.
The median worker's machine was 26 to 27% busy with either build. No JIT option or other single change was tested alone. Two differences are consistent, but neither is shown to cause misses:

- The new build proposed more relocations in all three pairs, while its workers had more steal time.
- Its gateways pause less than half as often, but longer: 11 to 18 ms at the median and 46 to 62 ms at p99, against 3.7 and 18 to 20 ms in the first two old runs. The probable cause is their young generation of 168 MiB instead of 42, from "Keep a gateway's recent records out of the old generation".

**More cores did not help the generators.** They were 10% busy, and one still lost 24 to 47% of its time in every run. Its third of the substations had 47 to 71% of the misses. Even the best generator's substations missed at least 1.3% in each run.

The next comparison should replace generators with high steal time before it starts, and include one run without relocation and one with the smaller young generation.
