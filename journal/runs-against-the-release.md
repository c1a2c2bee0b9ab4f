# Fragments against `3faf640`

All runs used 32 cores, and the code of e231d38.

## Alternating runs

Each version ran three times, in turn. The rig verified every command, and no cycle was missed.

| | `3faf640` | e231d38 |
| --- | --- | --- |
| `larkmoor`: cycles/s per core | 5,530, 5,926, 6,163 | 4,004, 4,511, 4,424 |
| p99.9 inside changes, ms | 22.2, 12.4, 12.6 | 20.0, 22.7, 20.2 |
| p99.9 outside changes, ms | 11.8, 12.2, 10.6 | 12.9, 15.8, 13.3 |
| Swap of 50, s | 0.59, 0.63, 0.58 | 0.69, 0.85, 0.75 |
| Move of 2 GiB, s | 8.4, 6.0, 6.1 | 7.3, 6.4, 6.1 |
| 2,000 substations, three replicas, automatic placement: cycles/s per core | 8,742, 7,393, 9,144 | 12,656, 11,693, 12,474 |
| p50, ms | 23.6, 30.0, 24.5 | 12.1, 13.3, 11.3 |
| Swap of 50, s | 0.99, 1.09, 1.01 | 1.22, 1.22, 1.18 |
| Resident MiB of a worker; a gateway | 710; 660 | 900 to 1,115; 670 |

So fragments gain 1.4 times with automatic placement, where the aim is 5, and lose a quarter with pinned components. At 2,000 substations, workers take half their former
time, gateways the same, and the leader twice as much. Gateways alone would limit it to about 45,000 cycles/s per core. [The cost of small fragments](fragment-cost.md) and
[the compiler](node-jvm-options.md) have the profiles. A change's activation takes five ticks, or 0.25 s, by itself.

## Faults with busy workers

| scenario | missed with seeds 1, 2, 3 | exit codes of the independent checker | steal |
| --- | --- | --- | --- |
| `sites-large` | 180, 0, 0 of 42,000 | 3, 0, 0 | 0.3 to 0.4% |
| `peak-faults-large` | 0, 560, 0 of 136,000 | 0, 3, 0 | 0.05%, 0.45%, 0.09% |
| `tenfold-large`, automatic placement | 0 of 5,600,000 | 0 | 0.09% |

Each failure was one stall. In `sites-large`, it lasted 0.37 s and began 0.3 s after a site's partition had ended, when both other pipelines were needed for the quorum.
In `peak-faults-large`, it lasted 0.25 s in both regions, 12 s after a fault had ended. The logs show no cause for either.

Minutes later, that machine had 39 and 49% steal. `larkmoor-large` then missed 375,744 cycles, and `single-faults-large` did not apply its first network.
On another machine, with 9 and 12% steal, they missed 43,700 of 560,000 and 1,178,889 of 1,840,000. The second took 25 cores, and reported 400 cycles over a second after
their deadline. Neither has had a run without steal, so the product's share of these failures is unknown.

## Single faults

`single-faults` with seed 2 missed 4,112 of 1,840,000 cycles, and the independent checker exited 3. Two more runs logged safepoints and timed an fsync every 10 ms.

| event | first run | the same again | 15 gateway partitions at commit |
| --- | --- | --- | --- |
| One tick is 18 ms late while a killed worker recovers | 332 missed | 331 missed | |
| All groups stall for 0.45 s as a gateway is partitioned | 3,780 missed | none | none |

The first is a scheduled full collection of 140 to 150 ms on another worker, both times. `FullCollectionPolicy` infers a fault from its own node's promotion rate, and that
did not show this one. A worker would have to defer the collection while a peer's frames are missing; that is not built. The second did not recur, and no fsync of those
runs took over 40 ms, so its cause is open.
