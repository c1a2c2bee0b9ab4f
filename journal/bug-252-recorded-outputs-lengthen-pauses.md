# Bug 252: recorded outputs lengthen a worker's garbage collections

**Found by** a model that ran the fault scenarios. `single-faults` with seed 1, alone on 32 cores (28806313, 0.33% steal), missed 332 cycles of one tick while a worker was paused.
Its slowest cycle took 137 ms, and the p99.9 outside changes was 45 ms. It is a regression from the fixes of [bugs 1](bug-1-delivered-ticks-failed.md) and [3](bug-3-state-lost-rewrites-ticks.md).

**Likely cause.** A stream's share of the recording memory was about 40 KB with 800 streams on a worker. Each older output became several objects, which lived until the next cut and so were promoted.
Two runs with a log of the collections (4cabbcc4, seeds 1 and 2) missed no cycle, but had 141 and 91 pauses over 25 ms, with young collections of up to 65 ms. The failed run had no such log.

**Fix.** `OutputBuffer` holds the outputs of up to 512 bytes of all streams in one ring of reused chunks. A recording takes its outputs from there only when it reads them, or when the ring is full.
The same scenario then missed no cycle, and had 16 pauses over 25 ms. Six of those were full collections, of 77 to 169 ms, one on each of six nodes.

**Cost.** Up to 50 MiB of heap for the ring, and 32 MiB more for outputs that wait for the disk. The ring removed about a quarter of [the CPU cost](cost-of-the-fixes.md#cpu-time) of recording.

**Tests.** `OutputRecorderTest.recordsSmallOutputsBeyondTheMemoryLimitWithoutAnObjectEach`. `RecordingTest` compares recordings on a small ring with maps. It found that a first version kept an output from before the cut.
