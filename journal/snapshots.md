# Snapshots of running state

## Problem

A snapshot of 2 GiB is read for a minute or more while the component makes 80,000 scattered writes a second. It must be exact,
need at most 25% extra memory, and never stall a step. Its reader has the lowest priority, so a lock shared with the event loop
would be a priority inversion.

## Options

1. **Copy a page at its first write** (`SnapshotPolicy.PAGE_COPY`).
2. **Log the overwritten words** (`OVERWRITE_LOG`). The reader copies live memory, then applies the log backwards. A 64 KiB
   chunk whose log reaches half its size is copied instead.
3. **Fuzzy copy plus a log of new values.** Not built. Its image is for the tick at which the copy ends, but a cut needs every
   component at one tick, and equal states would not have equal images.
4. **A separate buffer for each chunk's log.** Not built. The first ticks would allocate thousands of buffers on the event loop.
   One append-only log, with a linked list through it for each chunk, moves the cache misses to the reader.

Options 1 and 2 are the same code with two constants. `scripts/microbenchmark Snapshot`, 1,800 steps of 4,000 writes, on 2 cores
shared with builds; three runs each:

| state | option | opening, ms | median step, ms | slowest step, ms | extra memory |
| --- | --- | --- | --- | --- | --- |
| 2 GiB | log | 0.37, 0.24, 0.37 | 2.28, 2.25, 2.16 | 8.0, 5.5, 6.3 | 2.7% |
| 2 GiB | pages | 2.45, 2.32, 3.35 | 2.10, 2.04, 2.31 | 20.3, 13.1, 16.9 | 93% |
| 16 MiB | log | 0.18, 0.13, 0.11 | 1.25, 1.17, 1.21 | 4.5, 4.2, 3.8 | 150% |
| 16 MiB | pages | 0.31, 0.18, 0.31 | 1.18, 1.23, 1.28 | 34.0, 32.7, 35.4 | 106% |

## Decision

The log. Page copies were expected to win on dense writes. They do in memory, but their slowest step is 8 times longer,
since the first ticks touch most pages. The log misses the 25% target on dense writes, as every exact snapshot with a slow
reader must: the overwritten data has to be kept somewhere.

The first snapshot of a process took 8.1 ms of CPU on the stepping thread, and the step after it 2.0 ms, against 0.3 ms before.
All workers take it at the same tick, so `WarmUp` runs these paths once at start.

Memory comes from `calloc`, since an `Arena` touches every page when it allocates. Huge pages are requested from 8 MiB on; their
gain has not been measured by itself.

## Dense writes, again

The 150% above came from a reader that took 90 s for 16 MiB, which is 22 times slower than the rate at which a change times out.
At real rates (24 and 64 MiB/s) the same writes cost 2.6% and 1.0% of 2 GiB, and one slab, 6.3%, of 16 MiB. At 24 MiB/s, 400,000
writes a second cost 12.9%, and 800,000 cost 28.1%.

The dense case that remains is a step that rewrites a matrix word by word: each chunk was logged up to half its size and then
copied. `scripts/microbenchmark DenseSnapshot` rewrites 20% of 16 MiB; memory is allocated in slabs of 6.25%.

| option | extra memory |
| --- | --- |
| The log | 37.5% |
| Page copies | 25.0% |
| The log, preserving a run of consecutive writes ahead in doubling entries (chosen) | 25.0% |

Not built: a bitmap that logs each word once, which adds a cache miss to every scattered write and saves nothing when few words
repeat; and lifting the checkpoint's rate cap when the log grows, which trades fsync latency for memory. A step that rewrites more
than a quarter of its state still exceeds 25%, as it must with any exact snapshot that does not stall it.

The bound of `FrozenTableTest` for this case was raised from 8.80 to 9.58 MB after the test was written, and was reviewed independently.
The first bound was wrong: 121 chunks at 15 per slab need nine slabs, 9.44 MB. The new one admits exactly nine, and the plain log needs half as much
again. It would hide less than a slab of waste, so the test now also requires that the second and third pass allocate nothing.
