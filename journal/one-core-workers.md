# Workers with one core

## Question

In [one connected graph on 499 machines](full-size-with-relocation.md), swaps made three workers late. Which scheduling policy keeps such a worker on time while it compiles and rehearses?
That needs separate machines, because their packet processing is what competes with the event loop. A program without the product isolates it on 24 machines. The product then compares the remedies on 115, the fewest that give a component the same 40 peers.

## The priority was the wrong guess

The three workers were the replicas of the wide-area component, which reads and feeds all 20 regions. With hedged frames, each sent 65 frames a tick, beside 10 ms of other steps, and was 60% busy.
Their steal time was 1% between the swaps, and 22% in exactly the seconds in which background threads filled the rest of the core.

A C program then played that worker: three rounds a tick of 3.7 ms of work, 60 messages and their replies, beside three spinning threads with the product's nice values. Each cell is the median of four machines, with 160 ticks each.

| loop | background | p50; p90 of a tick, ms | steal |
| --- | --- | --- | --- |
| Nice 0 | None | 27; 37 | 3% |
| Nice 0 | Fills the core, in slices of 6 ms | 36; 52 | 17% |
| Nice -10 | The same | 36; 53 | 17% |
| Nice -15 | The same | 39; 52 | 17% |
| Nice -10 | `SCHED_IDLE` | 33; 49 | 16% |
| Nice -10 | Slices of 1 ms | 34; 48 | 17% |
| Real-time | Slices of 2 ms | 33; 47 | 14% |
| Nice 0 | Limited to about 17% of the time | 30; 36 | 1% |

With a third of the messages, the steal time was half as much. So the host apparently gives a machine one core for itself *and* its packets. A thread of any priority that fills the core spends that quota, and the whole machine then stops for as long as its packets have cost.
No policy cures that. The JVM cannot limit its compilers' share of the time, so the remedy is fewer other duties.

## Remedies

**A component with 16 or more peer host lists gets workers of its own.** They then run no other code, so a swap gives them little to compile.

**Short slices, and a small negative nice value.** Twenty connected regions with a fifth of the step time ran on 96 one-core workers, with five swaps in 38 s. Each row is one run of 304,000 cycles.

| workers of the wide-area component | loop; background slices | missed | p50; p99.9 in swaps, ms | their busy share; greatest steal in a second | spins |
| --- | --- | --- | --- | --- | --- |
| Shared | Nice 0; 6 ms | 0 | 42; 81 | 46%; 17% | 0 |
| Shared | Nice -10; 2 ms | 0 | 43; 88 | 49%; 17% | 0 |
| Shared | Real-time | 0 | 48; 74 | 64%; 19% | 1 |
| Their own | Nice 0; 6 ms | 7 | 43; 98 | 31%; 12% | 0 |
| Their own | Nice -10; 2 ms | 0 | 40; 72 | 33%; 9% | 2 |

This did not reproduce the misses of the full size, and single runs cannot rank rows that are 10 ms apart. Neither remedy gained alone. With nice 0, a step of 0.1 ms still took up to 32 ms on a worker that had nothing else to step.
Real-time scheduling again cost 5 ms in the median.

## What a loop spins on

A Java program that calls 1,500 small methods on a real-time thread, on one core, stalled for a second about five times in each of three runs, and never with the baseline compiler alone.
A native profile of those seconds is all in `SharedRuntime::handle_wrong_method`. The optimizing compiler invalidates a method's old code before it unlinks it. If it is preempted between the two, each call resolves to the invalid code again, until the compiler runs.

So the spin lasts until a thread at nice 19 gets the core, which the ratio of the weights decides. A C program on one core, with three spinning background threads:

| loop's nice value; slices of the loop and the others, ms | delay of 8 ms of work: p90; p99, ms | longest spin, ms |
| --- | --- | --- |
| 0; 4 and 6, as before | 3.0; 5.3 | 440 |
| 0; 0.2 and 0.4 | 0.4; 3.9 | 134 |
| **-5; 0.2 and 0.4** | 0.4; 0.7 | 385 |
| -10; 0.2 and 0.4 | 0.5; 0.5 | 1,131 |
| -10; 1 and 2 | 0.4; 0.4 | 1,393 |

The product's two spins at -10 took 1,243 and 1,295 ms. At -5 a spin is no longer than before, and the other replicas mask it. A thread that boosts the compilers whenever the loop makes no progress would remove it, and was not built.
The [runs at full size](full-size-with-spare-gateways.md) have both remedies.
