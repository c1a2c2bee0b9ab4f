# Bug 252: recorded outputs lengthen a worker's garbage collections

**Found by** a model that ran the fault scenarios. `single-faults` with seed 1, alone on 32 cores (28806313, 0.33% steal), missed 332 cycles of one tick while a worker was paused.
Its slowest cycle took 137 ms, and the p99.9 outside changes was 45 ms. It is a regression from the fixes of [bugs 1](bug-1-delivered-ticks-failed.md) and [3](bug-3-state-lost-rewrites-ticks.md), and is **open**.

**Likely cause.** A stream's share of the recording memory is about 40 KB with 800 streams on a worker. Each older output becomes several objects, which live until the next cut and so are promoted.
Two runs with a log of the collections (4cabbcc4, seeds 1 and 2) missed no cycle, but had 141 and 91 pauses over 25 ms, with young collections of up to 65 ms. The failed run had no such log.

**Fix.** None yet. One log of bytes for all streams of a worker would need no object per output, and would also lower [the CPU cost](cost-of-the-fixes.md#cpu-time).

**Test.** `OutputRecorderTest.recordsSmallOutputsBeyondTheMemoryLimitWithoutAnObjectEach` shows the allocations, and is expected to fail.
