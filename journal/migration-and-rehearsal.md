# Migration and rehearsal without a second copy in the step

## Migration

The new state must equal the conversion of the state at the switch, and every replica must agree on whether that fails.

| option | verdict |
| --- | --- |
| Convert at the switch | 2 GiB took 5.42, 2.82 and 3.59 s |
| Convert a snapshot, then the writes since | Not built: the backlog grows with the copy time, and needs rounds that may not converge |
| Convert lazily after the switch | Not built: a failing record would be found at a different tick on each replica |
| Scan live memory; the stepping thread converts what it writes behind the scan | Chosen |

The undo log already lists each step's writes, so a migration adds nothing to the write barrier. With 4,000 writes on 2 GiB,
the switching step took 4.32, 3.23 and 3.35 ms against 1.71, 1.63 and 1.75 ms (2 cores, shared with builds).

Three details keep the outcome deterministic:

- The scan can read a record in the middle of a step. So its failure counts only after the stepping thread has repeated it
  between steps.
- Each record has its own execution budget. A budget for each batch would make failure depend on pacing.
- A failing record can be overwritten before the switch. Tracking all failing records is unbounded, so the pass stops at the
  first, and starts again if that record is repaired.

## Rehearsal

A fork cannot copy 2 GiB. Copying 4 KiB pages on access would take 32 MiB for each step of 8,000 scattered accesses, so large
tables load blocks of 64 bytes. Tables up to 256 KiB are copied, which keeps their timing realistic.

One measurement cannot judge `wcet_us`: in a new JVM a probe that declares 21 µs measured 225 µs in its first rehearsal, and
averaged 4 µs over the next 100,000 steps. A fixed warm-up would be paid by each of 800 replicas. So only a slow step is
repeated, and its fastest run counts. Thread CPU time in one new JVM, one run:

| rehearsal | CPU time |
| --- | --- |
| The first, 1 MiB of state | 124 ms |
| 800 small probes together | 259 ms |
| 2 GiB with 4,000 writes in each step | 253 ms |
| `busy_us: 70000` with `wcet_us: 25`, stopped by the execution budget | 75 ms |

The cost is a wide margin: an overrun below twice `wcet_us` plus 0.2 ms passes.

## Rehearsing beside many live writes

With 4,000 scattered writes in each step, swaps took about 2.5 s instead of 0.6 s. Pacing was suspected, but rehearsals are not paced.
Three forks load about 48,000 blocks of 64 bytes from a snapshot, and each load traversed its chunk's whole overwrite log. In 1 MiB,
live steps add 250 entries to each log in every tick, up to 2,048, so a slow rehearsal became slower still.

Each fork now indexes the log by 512-byte bucket, and traverses an entry once. Caching whole chunks was rejected, because scattered reads would copy most of the state.

One run each on two cores, of `scripts/benchmark state --writes-per-tick 4000 --substations 40 --workers 3 --largest-state-mib 16 --swaps 3 --moves 1`.
Swaps are submitted 1.5 s apart, so the first row includes time in the queue.

| reads | swaps of 1 MiB, s | swaps of 16 MiB, s |
| --- | --- | --- |
| Traverse the log | 8.7, 11.6, 10.7 | 11.5, 11.2, 10.4 |
| Indexed (chosen) | 1.4, 1.1, 1.2 | 1.3, 1.4, 1.0 |

A further run under a profiler took 1.3 to 1.9 s. What remains is proportional to the writes of a step.
