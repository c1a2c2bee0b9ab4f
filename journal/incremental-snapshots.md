# Incremental snapshots

## Problem

A [recovery time](recovery-time.md) of 20 s needs a snapshot of 2 GiB every 5 s. Writing it whole takes 430 MB/s for each replica. Cuts, votes, transfers, backups and disputes
all identify a snapshot by the digest of its whole image, and should not have to change.

## Options

The figures are calculated for 80,000 scattered writes a second and 5 s. Only the last option was built.

| what a delta holds | size | why not |
| --- | --- | --- |
| Written blocks of 64 KiB | 2 GiB | Every block is written |
| Written pages of 4 KiB | 1.1 GiB | |
| A log of every write | 6.4 MB | A step that rewrites 3 MB logs 300 MB |
| Words, from a bitmap | 6.4 MB | A new cache miss in each write, and no old values for the digest |
| **Words, from an open snapshot's log** | 6.4 MB | |

An open snapshot [already logs](snapshots.md) the position and old value of each overwritten word, bounded by its chunk. So a state keeps one open from each checkpoint to the next,
and the write barrier is unchanged. A log above an eighth of the state is dropped.

**The digest stays that of the whole image.** It hashes the CRC-32C of each block, and a CRC is linear, so each changed word corrects its block's checksum with one multiplication.
Replicas may therefore compact at different ticks, and everything outside the store reads whole images. A table that grows shifts those after it. Their bytes are not written again, but their checksums are recomputed,
as are all checksums once after a restart, which took 0.8 s of CPU time. Storing them in each delta would have kept 8 MB on the heap for each chain.

**Wrong memory.** A bit that flips where no step writes enters no delta, so the vote no longer sees it. A compaction reads the memory, and compares its digest with the chain's. That takes up to 64 intervals instead of 16.
A flipped word that is then overwritten gives a digest that the disk cannot reproduce. Peers outvote that, so a component without peers keeps whole snapshots.

**Quick writers** skip ticks by the count of trailing zeros in the tick's index, so replicas that disagree about the cost still share the ticks of the longer interval. The managers need no write rates.

## Measurements

| 2 GiB, 400,000 writes | bytes | CPU time | duration, beside steps that take 60% |
| --- | --- | --- | --- |
| Whole | 2.1 GB | 1.5 s | 8.2 s at 256 MiB/s |
| Delta | 6.4 MB | 0.3 s | 0.5 to 0.6 s |

**Wrong guesses.**

- In the first run, no cut had completed 32 s after the activation. Each slice of 1 MiB waited for the event loop twice, which steps occupied half of the time, and its own duration did not count towards the rate. Slices of 4 MiB and a credit of 50 ms gave 8.7 s.
- Earlier runs had written 510 MiB/s without a miss, so the rate was raised from 64 MiB/s for each file to 256 MiB/s for each worker, without a limit after a copy. Two clusters on one disk then missed 1,105 and 1,200 cycles, at the same two instants,
  while their destinations wrote. The gateways' fsyncs presumably waited. The limit is now 128 MiB/s for everything.
  One run of `hot-state` with it, on six cores and a disk that builds shared, missed one tick of 400 cycles while the destinations wrote, and its slowest cycles waited for fsyncs. So that limit is not yet shown to cost no cycle.

## Tests

`IncrementalSnapshotTest` compares bytes and digests with whole images, under growth, failed steps and power losses. The simulator writes every state of 64 bytes or more as deltas, compacts after four, and flips stored bits that no log records.

## Left

A restore point is still a whole image, and so is each snapshot of a component with one replica. The first needs a delta whose parent has another stream, and the second a transfer of deltas.
With an interval below 10 s, the archive keeps two or more snapshots of small states per 85 minutes.
