# Real-time scheduling of the event loops

## Problem

On two cores, `larkmoor` missed 281,080 of 560,000 cycles. The working guess had been that the cycle path needed too much CPU time. But
while cycles were up to 3 s late, the event loops of all processes used only 145% of a core, and threads at nice 12 to 19 used 45%.

A nice value divides one core among the threads queued on it. It does not move a queued event loop to another core that is running
background work. That is the likely mechanism; no scheduler trace was taken.

An earlier trial of `SCHED_FIFO` (cycle-path-cpu.md) had been dismissed, because it looked only at the CPU time of a steady load.

## Runs

`larkmoor`, seed 1, one run per row, on the 2-core machine. Its speed drifts by about 15% within minutes.

| change | missed | slowest cycle | 2 GiB move |
| --- | --- | --- | --- |
| Nice values only | 281,080 | over 3 s | 82 s |
| `SCHED_RR`, set from outside after 8 s of load | 0 | 75 ms | 76 s |
| The same from the start, with `RealTimeGuard`, and reused chunk arrays | 0 | 66 ms | 73 s |
| Less CPU time per step and message (cycle-path-cpu.md) | 0 | 47 ms | 48 s |
| More of that, beside an unrelated build that took a third of a core | 0 | 43 ms | 54 s |
| The same without that build | 0 | 91 ms | 32 s |

The scenario's load ends 41 s after the move is submitted, so only the last row passes. The first touch of two new replicas' memory
takes 16 to 19 s of CPU time on this machine, and the move gets only what cycles leave.

## Design

Event loops have priority 1. The fsync thread, the collector and the rig's sender have 2, because a loop waits for them. Equal priorities
do not preempt each other, so a flush is never split.

Strict priority has three hazards. Each was handled before it was observed, so none of these is measured by itself:

- **Spinning on a preempted thread.** Netty's task queue spins until a producer has finished its insertion. On one core, a real-time
  consumer would spin until the kernel throttles it. The loops use `ConcurrentLinkedQueue`, and the lanes a queue without a lock.
- **Starving the compiler.** A cold loop never sleeps, and needs the compiler to get out of that state. `RealTimeGuard` drops a loop that
  was runnable for 95% of 250 ms to the normal priority for 750 ms.
- **A replica that catches up** would hold its core for the 100 ms quantum. The loop yields after every four consecutive slices.

A collection still waits for background threads to reach a safepoint, and they run only when a core is free of event loops.

## Tried without gain

| option | result |
| --- | --- |
| Yielding after every turn, for larger batches | 410 to 320 data segments per tick, and the same CPU time. Switched every 3 s in one run |
| The optimizing compiler, now that it cannot delay a loop | Overloaded for the whole run: the profiling tier is slow, and the compiler gets no CPU time to replace it |
