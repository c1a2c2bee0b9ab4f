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
- **Starving the compiler.** A cold loop never sleeps, and needs the compiler to get out of that state. `RealTimeGuard` drops such a
  loop to the normal priority.
- **A replica that catches up** would hold its core for the 100 ms quantum. The loop yields after every four consecutive slices.

## What the other scenarios then showed

`larkmoor` passed, but `hot-state` missed 180,675 cycles and `single-faults` was overloaded from its first second. There were four causes.
Each row has the fixes above it, and is one run.

| cause | evidence | fix | result |
| --- | --- | --- | --- |
| A collection stops the loop until every thread reaches a safepoint, and threads at nice 19 were starved | Up to 2.5 s to reach a safepoint | Nice 1 to 5 and 2 ms slices where loops are real-time. Managers then need no nice value either | `single-faults`, shortened to six faults: 17,195 missed, all while a wiped worker caught up |
| The guess: the guard demoted a catching-up loop and its victims alike, and promoted it again after 750 ms | None direct | The dominant loop goes first, and returns only when it keeps up | None missed in that catch-up, but 112,308 after a cold start that took 30 s to recover |
| A subscriber that is behind looks as if its publishers were silent, and each renewal resent its whole backlog | With 3 s of delay, a simulated stream sent 13 times its bytes | A renewal repeats only the last entry | One clean cold start; then `single-faults` was overloaded for its whole run again |
| A demoted worker flushed after each 1 ms slice. Each small batch woke a real-time peer, which sent small batches of its own | 74,000 TCP segments a second instead of 14,000 | `FlushPolicy` collects such output for 20 ms | With three of six workers paused for 4 s, cycles were on time 15 s later. Before, that scenario stayed 10 to 25 s late |

The last two were congestion collapses that spare cores had hidden.

## Tried without gain

| option | result |
| --- | --- |
| Yielding after every turn, for larger batches | 410 to 320 data segments per tick, and the same CPU time. Switched every 3 s in one run |
| The optimizing compiler, now that it cannot delay a loop | Overloaded for the whole run: the profiling tier is slow, and the compiler gets no CPU time to replace it |

A fifth showed in `degraded-nodes`, which missed 104,348 cycles after a cold start. Two workers were demoted at the first activation and were
silent for seconds. Probably the other loops, still interpreted, left no time for them or for the compilers. A loop now becomes real-time only after 2 s of
cycles. Later starts took 2 to 10 s to be on time.

## What is open

docs/performance.md has the runs of the final code.

- **The 2 GiB move** took 41.6 s against 31.9 s at the baseline, with another seed. First touch took 14% longer in that run; whether the rest is the
  machine or the code is unknown.
- **`hot-state`** needs a migration and a move within 87 s. After the third fix, they took 40 and 64 s beside other work, and 7,186 cycles were missed.
  move-speed.md has later runs and profiles of both.
- **`multiple-faults`** passes on 8 cores with four seeds, but on two cores it did not recover from the loss of two workers. Workers rewound 1,939 times, one
  of them to the same tick five times. The guess: a replay's outputs are kept for 6 s, which a slow consumer outlasts. See recovery-under-load.md.

## The rig's stalls beside busy programs

With 20 busy processes on its 10 cores, the rig sometimes sent nothing for up to 1 s (finding 4 of promise-check-after-fixes.md). It did so in 3 of 16 further runs.
Both guesses were wrong: those runs logged no long safepoint and no demotion. Sampling each real-time thread's CPU time caught one stall. The relay's thread was
spinning in user mode while the client's loop waited on a futex, although they share no Java lock. The stall ended with the safepoint of the thread dump.

One second is the period after which Linux lets other threads run beside a real-time one. So a real-time thread was waiting for a preempted thread inside the JVM. The likely
one is a compiler thread that is replacing a method's code, because the rig used the optimizing compiler and the nodes, which never stalled, do not. No stack shows that.
With the baseline compiler alone, 20 of 20 runs passed, and none had a spinning thread; two missed 63 and 64 of about 66,000 cycles. The rig now uses the optimizing compiler only above 16 cores.

## One core

On [499 machines](full-size-after-hedging.md), real-time scheduling hurt the workers that had one core in two ways:

- In two runs, 13 and 16 times under load, a worker recorded nothing for 1, 2 or 4 s while it used its core. That is the spin of the previous section. No worker with two cores did so.
- Those machines' network tunnel is a process, so a frame left only once the event loop slept. A hop between workers took 1.8 ms if the sender then had nothing to do, and 6.8 ms if it went on with 4.8 ms of steps. On two cores it took 2.2 ms.

A process with one core now uses nice values. Four runs of 40 s with three swaps, on 37 machines of which 21 are such workers, in the order real-time, nice, nice, real-time:

| | real-time | nice values |
| --- | --- | --- |
| Spins | 0; 2 | 0; 0 |
| Cycle p50, ms | 48.0; 50.1 | 46.9; 49.1 |
| Cycle p99, ms | 59.4; 71.4 | 58.1; 65.0 |
| Longest safepoint of a worker, ms | 44; 47 | 16; 19 |
| Missed of 16,000, all in one tick that a load generator sent late | 0; 7 | 7; 0 |
| Swaps, s | 0.9 to 1.2 | 0.9 to 1.4 |

The latencies differ less than the runs do. The hops could not be compared, because in this network the workers that send between steps have two cores.
At full size the spins were gone, but swaps in a connected graph missed more. [Workers with one core](one-core-workers.md) has the cause of both.
