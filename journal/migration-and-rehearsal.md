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
