# Bug 16: a single fault sometimes causes a stall

**Found by** the model that ran the fault scenarios. It lasts 0.25 to 0.5 s; see [those runs](runs-against-the-release.md). It is still open: **it did not recur while it was traced**, and nothing was changed.

**Cause.** Not proven. The likeliest is a stall of the one disk that all nodes of a rig share. Bug 17 was another candidate, and is fixed.

The lead came from `sites-large` and `peak-faults-large` with seeds 1 to 3, on 3c718a5 and on 421e34c. Eleven of those twelve runs passed. `peak-faults-large` with seed 1 on 421e34c missed
360 cycles (checker exit 3, steal 0.01%). A probe saw three fsyncs over 50 ms in that run, and none in the other five of that scenario. The times were not correlated, because the
analysis took `sent_us` for Unix time.

## Method

Each run had 32 cores to itself, and one virtual disk with ext4 and `discard`. The kernel's trace events `ext4_sync_file_enter`, `ext4_sync_file_exit`, `block_rq_issue` and `block_rq_complete`
timed every fsync and disk request by thread. Every JVM logged its safepoints. A probe sampled the state of the event loops and log lanes every 10 ms, and another timed wake-ups on each core.
A missed cycle is matched with these by the start of its tick.

## Runs

The first three rows ran 0528bcad, and the others a8f9e5f6. No cycle was missed, and the independent checker exited 0 each time.

| scenario | seed | steal | slowest cycle, ms | slowest fsync of a seal log, ms |
| --- | --- | --- | --- | --- |
| `single-faults` | 1 | 0.10% | 47 | 15 |
| | 2 | 0.08% | 51 | 10 |
| | 3 | 0.10% | 51 | 12 |
| `sites-large` | 1 | 1.67% | 64 | 6 |
| | 2 | 0.05% | 67 | 4 |
| | 3 | 0.15% | 75 | 9 |
| `peak-faults-large` | 1 | 0.99% | 68 | 18 |
| | 2 | 0.37% | 61 | 16 |
| | 3 | 0.02% | 57 | 19 |

In each run of `sites-large`, workers wrote 6 GiB and the disk discarded over 1 GiB. So snapshots, deletions, preallocation and wipes delayed no fsync beyond 19 ms on these disks. A slower disk may differ.

## Experiments

These ran 0528bcad on the networks of seed 1, with other events.

| network | events | result | checker exit, steal |
| --- | --- | --- | --- |
| `peak-faults-large` | `strace -e inject=fdatasync:delay_enter` delays one fsync by 400 ms on each gateway in turn, then by 40 ms on all three | None missed | |
| The same run | By 400 ms on all three | 940 missed in 1.2 s, none refused. The slowest took 441 ms, and the workers then ran for a second to catch up | 3, 0.49% |
| `peak-faults-large` | Data on tmpfs, while `dd` writes 4 GiB to the disk and the file is deleted | None missed | 0, 0.75% |
| `sites-large` | Twelve partitions of a site, 4 s each, since one stall had followed such a partition | None missed; the slowest took 67 ms | 0, 0.08% |

A stall of the shared disk is thus sufficient for the symptom, and one of a single gateway's disk is masked. The tmpfs run proves nothing: its control was the same `dd` at the end of the first run, which timed out before
it had written 40 MiB to the disk. No run had a file system for each node.

**Fix.** None. An input is accepted only after a majority has fsynced it, so no change can mask a stall of a disk that the majority shares. If that is the cause, gateways on separate disks do not have this bug.
The next step is to repeat the traced runs until one stalls.

**Test.** `DiskStallTest` shows both cases in virtual time. That of the shared disk is expected to fail.
