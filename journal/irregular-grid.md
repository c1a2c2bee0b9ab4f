# An irregular grid of 900 substations at 60 Hz

## Question

Every measured network had equal regions. Does one connected graph with unequal areas, uneven steps and a deadline of 50 ms stay on time through changes and faults?

## Method

`scripts/benchmark generate-irregular DIRECTORY --workers 24 --largest-state-mib 512 --events SWAP,RESTRUCTURE,MOVE,FAULTS --interval-s 5` wrote the scenario: 33 nodes in three sites, 54,000 cycles a second.
It ran on one machine with 32 virtual cores, alternating with the release `4210232e`, which refused the network all three times. The build is the commit "Keep a gateway's delivered hashes over a fence and a restart".

| run | steal time | missed, of 6,048,000 | first swap | restructuring | move | the four swaps with a fault | p50, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 142 s | 24,380 | 16,082 | 1,790 | 0 | 900, 0, 0, 0 | 14.6 |
| 2 | 14 s | 17,466 | 1,672 | 180 | 7,976 | 0, 2,939, 0, 0 | 14.4 |
| 3 | 106 s | 124,248 | 5,585 | 846 | 0 | 0, 2,578, 0, 30 | 15.1 |

No run had a violation. The first swap and the restructuring missed cycles every time, and the swap with a killed gateway twice. The first swap took 1.7 to 2.3 s, and the last ones 0.9 to 1.0 s. The machine was half busy on average.

With 330 substations and 15 nodes on 12 cores, and a later build, two swaps, a restructuring and a move of 256 MiB missed nothing, and their slowest cycle took 28 ms. One tick outside them was late, at 55 ms.

## What stands in the way

The cause was not isolated. The slow cycles of the large runs waited for many different nodes, mostly in transit, for a worker, or for the disk that the six gateways share. That, and the faster later swaps, suggests that 24 workers
which compile and rehearse at the same moment saturate the machine. A move of 4 GiB was not run.
