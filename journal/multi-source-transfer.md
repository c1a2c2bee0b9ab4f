# Transferring a state from several replicas

## Problem

On 600 machines, a move of 2 GiB took 74 s (many-machines.md, run 11). Two destinations had chosen the source that lost power, and
discarded 665 and 836 MB. Both restarted from the same slow source, at 33 and 38 MB/s, while one that had delivered 130 MB/s went idle.
Each source opened its snapshot at its own current tick, so no other could continue it.

## Options

| option | verdict |
| --- | --- |
| Prefer an idle source, or leave a slow one | Not built. Every switch would still discard the received bytes, and the fast source was busy when the choice was made |
| One common tick, and always read from all replicas | Not built. Two thirds of the bytes would cross the links between sites, and each flow adds up to 8 ms of queue ahead of cycles |
| One common tick, with standbys that become active when needed | Chosen. A transfer above 64 MiB/s stays with the nearest source |
| Verify one checksum at the end | Not built. A difference would be found after 2 GiB, and the source to ask may be dead by then |
| Each chunk carries its source's CRC-32C of the image before and through it | Chosen. A chunk is accepted only after an identical prefix, so the result is one replica's whole image |

The price: every host reads its whole snapshot once, about 1 s of CPU time for 2 GiB, and preserves overwritten data until the slowest
destination has passed it. The common tick is a multiple of 0.5 s, so destinations that start together pay that once. States below 32 MiB
keep the single source, because waiting for the tick takes up to 0.7 s.

## Result in the simulation

`MultiSourceTransferTest` with `-DtransferMib=2048`. Three sources send at most 45, 100 and 200 MB/s, and the fastest is 15 ms away.
The second dies after 15 s. Without a common tick, the test forces the choices of run 11.

| | virtual seconds until three destinations have the image |
| --- | --- |
| One source each | 113.0 |
| Common tick | 25.2 |

The links allow 20 s. The simulation has no TCP, and sending takes no CPU time. 300 seeds with loss, duplicates, reordering, a partition and
wrong blocks on random replicas always ended with the exact image of one replica, and with every snapshot freed. The cluster
simulator's states are too small for this path.

## Result on separate machines

The move took 28 s on 30 machines and 54 s on 600, in one run each, and no cycle was missed. The four destinations that had read from the
source that lost power kept its 135 to 645 MB. many-machines.md has each transfer of these runs, 12 and 13.

## What is open

- Except for voted components (promise-check-after-recovery-fixes.md), the comparison is not a vote on the whole image. The destination does not wait for the standbys' checksums of its last 0.2 s, and two
  replicas cannot outvote each other. A wrong source can then be copied, as before.
- A dead source stalls the transfer for the 2.4 s that it takes to notice.
- A transfer that is short of CPU time looks like one on a slow link. On two cores it used the second source, without gain.
