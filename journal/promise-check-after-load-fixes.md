# Fifth independent check of the promises

It covers what changed after [the fourth check](promise-check-after-recovery-fixes.md), from 491a2f4 to 8712ed5, and the fix ac093ab. Its author wrote none of that code.
In 34 runs with 4,110,590 rows, no command was wrong, no answer changed, and all 183 scenario changes were applied. P2's limit was exceeded with 33 and 34 workers.
Beside a worker that kept corrupting its state, a resumed worker never caught up.

## Promises and how each was checked

| promise | check of the clients' record |
| --- | --- |
| P1, one configuration per cycle; P4, an accepted input is applied once; P6, faults cost only time | The acceptance checker recomputed every command, and checked its epoch and its copies |
| P2, 99.9% on time under one fault; every other cycle is reported | Misses per change window, and the time of each report |
| P3, a committed change is applied; P5, no partial change | Faults during preparation and at commits, and changes of leader with queued changes; then end states and activation ticks |
| Voting masks one wrong replica | One worker flips a state bit in each of four components every 5.5 s |
| Cycles resume without managers; a forward clock step is ignored | Misses and refusals per second and region |
| Exports, reverts, explanations and replays are exact | Comparison with the reference model, and of restored tables with the accepted ticks |
| A deleted file stays whole for its readers, and is freed | A sampler listed the nodes' deleted files, and held one snapshot open |

**All node data was in memory, so an fsync cost nothing. The machine was shared:** another cluster ran on 8 of its 32 cores, and up to four of these runs went side by side.
Runs on 20 cores had those to themselves, apart from the previous run's checker. The build was 8712ed5 and the deadline 100 ms unless stated.
The 491a2f4 control was a copy of that build with every differing source recompiled.

## Runs with 34 workers

They had 6 gateways, about 1,300 components, fan-in 20, and heaps of 128 MiB as in the fourth check. Each of six changes had one failing gateway or worker.
The variants changed one constant of `BatchingPolicy`: a relay threshold of 3,000 subscriptions, which turned relays off, or a relay timeout factor of 0.5 instead of 1.4.

| seed | cores | deadline, ms | build | missed of measured cycles | worst window | p50, p99.9, ms | cycles per core-second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 227 | 10 | 200 | 8712ed5 | **7,973 of 89,011** | 6,257 | 81, no command | 142 |
| | 10 | 200 | 491a2f4 | **12,449** | 8,338 | 76, no command | 143 |
| | 20 | 200 | 8712ed5 | 0 | 0 | 66, 110 | 107 |
| 303 | 20 | 100 | 8712ed5 | **640 of 88,201** | 181 | 66, 123 | 101 |
| | | | 491a2f4 | **87** | 43 | 64, 100 | 105 |
| | | | no relays | **10** | 10 | 59, 79 | 127 |
| | | | factor 0.5 | **36** | 36 | 64, 87 | 107 |
| 308 | 20 | 100 | 8712ed5 | **2,807 of 88,509** | 721 | 71, 355 | 89 |
| | | | 491a2f4 | **1,794** | 136 | 66, 742 | 88 |
| | | | no relays | 0 | 0 | 58, 80 | 101 |
| 309 | 20 | 100 | 8712ed5 | **176 of 89,427** | 33 | 63, 110 | 106 |
| | | | 491a2f4 | **52** | 52 | 60, 93 | 100 |
| | | | no relays | 0 | 0 | 55, 67 | 115 |
| 218, with 33 workers and 365 components | 10 | 100 | 8712ed5 | **17 of 103,335** | 11 | 49, 74 | 253 |

A bold run had a change window over the limit. Reports came over 50 ms after their deadline in three runs: 305 and 133 in seed 227 on 10 cores, and 201 in the warm-up
of seed 303 at 491a2f4. The rig shared those cores, and also sent inputs late in those runs.

## Other runs

Most had 3 managers, 3 gateways and 3 to 6 workers on 5 cores.

| scenario | seed | missed of measured cycles | notes |
| --- | --- | --- | --- |
| Each kind of fault in turn, during changes | 307 | 0 of 216,803 | |
| Four moves of 64 and 32 MiB over slow links, each with a failing source | 304 | 0 of 49,801 | Finding 3 |
| Six such moves without slow links, at ac093ab | 317 | 0 of 50,613 | The open snapshot stayed whole |
| All replicas of states of 96 and 48 MiB fail, also while loading; then those are removed | 310 | 1,148 of 99,732 | 696 MiB of deleted files were free 72 s later |
| Two total outages with old and empty disks | 301 | 14,315 of 74,243 | On time 6 and 11 s after the restarts, without managers |
| 40 changes in bursts, three failing leaders, and two workers down together | 306 | 28,329 of 277,312 | One of the two was wiped. Misses ended 5 s after the other returned |
| Pauses and partitions of 1.4 to 13 s, each followed by a second worker's fault; 1 to 3 replicas | 305 | 32,916 of 233,971 | 52 rewinds; on time within 7 s. Ten later misses coincided with a full collection of 81 ms |
| Two of six workers fail together, twice, then a third | 315 | 21,170 of 143,552 | 17 rewinds; on time within 5 s |
| 404 components with one replica; each worker gets an empty or old disk | 313 | 17,284 of 275,116 | On time within 6 s of each restart |
| Two or three gateway clocks step by 30 to 220 ms | 316 | 5 of 23,073 | All refused during the step of 30 ms, which is below `input_wait_ms` and so is followed |
| 31 overlapping random faults and 10 changes; 200 ms | 311 | 15,852 of 75,323 | |
| Operator commands, replaced nodes, total outage; 200 ms | 302 | 8,677 of 53,828 | 3 exact exports; 0 of 43,297 replayed cycles differed. One replay was refused for lack of a starting state |
| A revert with a total outage at its commit; 200 ms | 314 | 3,686 of 33,000 | Tables exact |
| A corrupting worker beside pauses and partitions of the others | 312 | **437 of 49,857** | Finding 4 |
| The same twice, with lagging replicas logged | 312 | **434**, and 270 | The resumed worker caught up only in the second |
| The same twice at 491a2f4 | 312 | 195, and 182 | Misses ended with the faults |
| A corrupting worker, and one pause of 18 s | 312 | **516 of 40,561** | Misses until the end, 42 s after the pause |
| The same at 491a2f4 | 312 | **745 of 40,561** | The same |

Four attempts did not start, because the code check refused an outdated test component. One run of seed 227 with the default heaps was terminated by the check's own memory limit.

## Findings

1. **The fourth check's finding 4 was lack of CPU time.** Seed 227 saturated 10 cores with both builds, and missed nothing on 20. On 10 cores, changes took up to 43 s, so three and two of
   the six faults were never injected, which the checker reports as `fault_not_injected`. Both builds did worse than the fourth check's 2,875, beside other neighbours.
   Seed 218's misses fell in two changes, before their faults began. Their cause is unknown.
2. **Relays broke P2 at 100 ms with spare cores, and the longer timeouts made that worse for all three seeds.** An incomplete stage waits 16.8 ms at its worker and 8.4 ms at its relay.
   At 1,200 to 1,950 subscriptions per worker, relays also took 8 to 26% more CPU time. d98cf38 raises the threshold from 1,000 to 2,500. `tenfold-large` has at least 3,397 and
   `larkmoor-large` at most 434, so neither changes. That commit was not run, only the variant. One of its 18 windows still missed 0.3%, and faults above the new threshold were not tested.
3. **`FileDeleter` truncated files that another process had open; fixed in ac093ab.** In run 304, an open snapshot shrank from 64 MiB to nothing. A copy of a live data directory,
   including the rig's for `stale_disk`, could have been short. The node's own handles were protected.
4. **Repeated disputes keep a resuming worker from catching up; open at d98cf38.** `ReplicaSet.isDisputed` covers a whole worker, and each new dispute extends it by 3 s. Meanwhile that worker
   answers no query for the newest snapshot of any component. A third worker that resumes behind a cut therefore gets none, and its absence turns the next wrong output into another dispute.
   In the logged run, 31 replicas lagged until the end; those inspected were waiting for a snapshot. It needs a second fault, and a wrong output at least every 3 s. The code dates from c1ed9a0.
   A fix could answer with the cut's snapshot during a dispute, since that has passed the vote.

## Review

Reading found no wrong result, loss or leak in `ReplicaOutput`, `SlotPool`, `StageCounter`, `OutageDetector`, `UnlinkedFile` or planning. Pinned outputs are never discarded early.
A reused slab is read only at ticks written since. Planning reads no layout, its parallel tasks share nothing mutable, and `Prepare` is still checked against the head and the epoch.
Two smaller points:

- At 8712ed5, schedulability.md allowed 9 ms per hop for batching, which had become 25 ms.
- No directory fsync lies between unlinking a file and truncating it. A file system that reorders the two could show a short file after a power loss. That was not tested.

## Changed tests

No assertion, limit or seed was loosened. The old `DenseClusterTest` fails 4 of its 7 cases on the new code, because it published at stage 0, which now waits four times as long.
The new fixture publishes at stage 1, which is right: a component needs an input, so no worker publishes at stage 0. It also gives gateways their deadline, as `Gateway` now does. With one stage and 47 ms
per tick, it cannot detect finding 2. `NodeJvmTest` is new, and its gateway figure followed the larger heap. The removed cases of `RealTimeGuardTest` went with the code that they tested.

## Not covered

Real disks, and so the effect of paced deletion and leases on their file systems; real power loss; P2 at full load; faults with relays at 2,500 or more subscriptions; 34 workers with default heaps;
recovery on two cores; planning of thousands of components; rates other than 20 Hz; five managers; the Python client; and every commit after d98cf38.

## The fix of the series of disputes

Since 70bb0a0, a worker offers the cut's snapshot during a dispute, because that one has passed the vote. Withholding only the disputed stream's state was rejected: the wrong state can be
upstream of it. Run 312 with the long pause then missed 321 of 40,561 cycles, all before the pause ended. A new case in `WrongReplicaTest` fails without the fix.
That run and this section are by the fix's author, so they are not independent.
