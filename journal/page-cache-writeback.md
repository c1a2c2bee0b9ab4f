# Stalls from the page cache's writeback

## Problem

On one machine with idle cores, `hot-state` missed 1,600 cycles and `peak-faults-large` 440. Each had one stall of 0.2 s, the second outside any change or fault. The traces showed all three gateways waiting for the fsync of a vote.
Earlier runs had such stalls too, and [the checkpoints' write rate](incremental-snapshots.md) was halved because of them.

## Experiment

A probe wrote 4 KiB and called `fdatasync` every 10 ms, on a virtual disk with ext4 and `discard`, while another process did one of these. Each row is one run.

| other work | slowest fsync, ms |
| --- | --- |
| None | 2 |
| Direct writes of 128 MiB/s by 1, 2, 3 and 5 processes | 3, 10, 20 and 9 |
| Direct writes as fast as possible, 1.8 GiB/s | 3 |
| Touching and freeing 4 GiB of memory | 1 |
| Writing 300 MiB from the page cache | 139 |
| Syncing 500 MiB | 173 |
| Deleting 2.5 GiB | 70 |

**Both guesses were wrong:** the checkpoints do not saturate this disk, and returning memory to the host does not block it. A writer that waits for each request keeps the disk's queue short at any rate.
Writeback fills the queue, and a flush waits behind all of it, about 0.4 ms per MiB.

That machine writes a dirty page after 10 minutes, where Linux's default is 30 s. One stall came 10 minutes after the build of the measured code, which writes 330 MiB. No disk counters were recorded during those two runs, so that cause is inferred.

## Changes

Three writers left data in the page cache. The logs, checkpoints and JARs did not.

| writer | dirty data | now |
| --- | --- | --- |
| A build, or an earlier run | 100 MiB to several GiB | The rig syncs the file system before it starts the nodes |
| The rig's `cycles.csv` | 120 MiB in 30 s at 54,000 cycles a second | Synchronous writes of 1 MiB |
| The nodes' traces | Up to 40 MiB in 30 s on one machine | Synced every 256 KiB |

None was measured alone. Gateways on separate disks mask such a stall, as [bug 16](bug-16-unexplained-stall.md) shows.
