# Sixth independent check of the promises

It covers d98cf38 to 7394460, after [the fifth check](promise-check-after-load-fixes.md), and the fixes 74ef69f and f4b42e2. Its author wrote none of the checked code, but proposed two of f4b42e2's three edits.
**At 7394460, one wrong worker beside a dead one caused wrong commands.** The defect is older than d98cf38. None was found at f4b42e2, nor in any finished run without a corrupting worker.
Three runs stalled until their timeout after two workers had lost their disks, and could not be checked.

## Promises and how each was checked

| promise | check of the clients' record |
| --- | --- |
| P1, one configuration per cycle; P4, an accepted input is applied once; P6, faults cost only time | The acceptance checker recomputed every command, and checked its epoch and its copies |
| P2, 99.9% on time under one fault; every other cycle is reported | Misses per change window, and the time of each report |
| P3, a committed change is applied; P5, no partial change | Faults during preparation and at commits, and defective changes; then end states and activation ticks |
| Voting masks one wrong replica, and recomputes if the third is dead | A corrupting worker flips a state bit in each of four components every 5.5 s |
| Exports, reverts, explanations and replays are exact | Comparison with the reference model |

## Runs

All but the first used two cores, which also ran the previous run's checker. All used a real disk. The deadline was 100 ms unless stated.
"Forced relays" is a build whose relay thresholds are 2 subscribers and 1 subscription. In the local runs, no report came over 50 ms after its deadline.

| scenario at 7394460 | seed | missed of measured cycles | result |
| --- | --- | --- | --- |
| Relays: 36 workers, 6 gateways, 32 cores, 40,000 cycles/s; six single faults during changes. Run and summarized by the code's author | 401 | **11,710 of 3,200,000** | None in the seven change windows. Finding 3 |
| A corrupting worker and a pause of 18 s, as in the fifth check | 312 | 215 of 40,561 | Misses ended with the pause, which confirms 70bb0a0 |
| A corrupting worker; others get an empty disk, an old disk and a pause | 402 | 1,702 of 48,858 | **1,357 wrong commands.** Finding 1 |
| Its first attempt, in which every restarted worker corrupted | 402 | 296 | Invalid: 14,984 wrong, from the second worker's first corruption |
| Forced relays, six workers, one corrupting, five faults during changes; 300 ms | 415 | 245 of 36,655 | **14 wrong commands, 8 of them on time.** Then 429 through the same mistake |
| The same without that mistake | 415 | 173 of 36,678 | |
| The same without relays | 415 | 57 of 36,678 | |
| The same network without relays, with six pauses | 415 | 168 of 28,999 | |
| Each kind of fault in turn, during changes | 403 | 88 of 235,159 | None in a change window |
| Five defective and five valid changes of states with 2,000 writes per tick; five faults | 406 | 30 of 36,552 | Three rolled back, two refused, five applied. No miss in a window |
| Operator commands, replaced nodes, total outage; 200 ms | 404 | 16,787 of 55,080 | 2 exact exports, 6 exact explanations; 0 of 64,199 replayed cycles differed. One replay across a restore was refused. The load ended during the last outage |
| 28 changes that join or split regions; five managers, 60 Hz | 405 | 0 of 86,944 | All applied, but 26 after the load, so four of five faults were not injected. Finding 4 |
| Ten workers with large, staggered assignments; failing leaders, an empty and an old disk | 407 | | **Stalled.** Finding 5 |
| The same, with more time between the lost disks | 407 | **95 of 74,468** | 61 in one window, before its fault. The cause is unknown |

| scenario at f4b42e2 | seed | missed of measured cycles | result |
| --- | --- | --- | --- |
| The run that had 1,357 wrong commands | 402 | 1,611 of 48,858 | None wrong. The slowest cycle took 5.3 s instead of 2.8 s |
| Forced relays | 415 | 32 of 36,678 | Started beside a simulation. The worker restarted too late to corrupt anything |
| The same with 37 corruptions | 415 | 127 of 36,678 | None wrong |
| Each kind of fault in turn | 419 | **656 of 240,781** | 653 while one worker was paused and another was still starting, which took 11 s |
| Two total outages, with an old and then an empty disk, beside a build on the same cores | 408 | | **Stalled.** Finding 5 |
| The same without that build | 408 | | **Stalled.** Finding 5 |

Five attempts did not start, because the code check refused an outdated test component.

## Findings

1. **A wrong copy counted alone while the healthy replica recomputed.** `CopyVote` suspends the vote if one publisher alone delivers for 400 to 600 ms. With the third replica dead,
   the dispute itself stalls the healthy one. In run 402, the healthy worker had to rewind a producer whose outputs had expired, and one substation stayed wrong until the end.
   The cause was traced in the simulator; for the real runs it is inferred from their logs.

   120 simulated seeds with chains of components found nothing, even with slow snapshots or lost messages. Random graphs with fan-out on three or four workers did:

   | build | seeds | with a wrong command | stalled |
   | --- | --- | --- | --- |
   | 7394460 | 29 | 3 | 3 |
   | The same with d98cf38's `stream` module and `SnapshotServer` | 7 | 1, at the same tick | 1 |
   | 7394460 without any suspension, including that seed | 10 | 0 | 1 |
   | 74ef69f | 42 | 2 | 2 |
   | Also restarting the timeout whenever the vote advances | 78 | 0 | 3 |
   | Also awaiting a recomputing publisher whose copy has expired | 72 | 0 | 3 |
   | f4b42e2, new seeds, with the dead worker returning at the end | 121, of which 3 had no dispute | 0 | 0 |

   `RepeatedDisputeTest` keeps three seeds that fail at 7394460. The fallback still rests on timeouts: a healthy replica that is silent, or stalled for 32 s, leaves the wrong one alone.
   With both edits, three suspensions remained in 72 seeds. Each happened to trust a healthy worker.
2. **Recomputation does not always end a dispute while the third replica is dead; open.** About 4% of the seeds stalled. The probable cause is a wrong state upstream that each worker reads locally,
   so that nobody disputes it. At f4b42e2, the three stalled seeds finished correctly once the third worker returned.
3. **A wiped worker's recovery made cycles late behind relays.** All misses of run 401 came 2 to 4 s after its restart, and the slowest took 148 ms. The hypervisor took 114 core-seconds in that run.
4. **Managers lose their leader on busy cores, also with real-time scheduling.** In run 405 they went through six more terms in 40 s, and one change took 65 s. The rest took about a second each once the load ended.
5. **A worker has recovered from a lost disk only once it has written its next snapshots.** It does not copy the cut's snapshots back. In the second run 408, a worker with an old disk had had a manager for 6.5 s
   when another was wiped. A copy of the data directories had snapshots of only 80 of the 86 components, and neither worker had any of the stalled region's cut. That is the loss of all holders, which the guarantees exclude.
   The other two stalls fit the same cause, but their data was not kept: the interval was 9 s in the first run 408, and 2.3 s in run 407. Seed 408 was not run at 7394460.

## Review

Reading d98cf38 to 7394460 found no wrong result, loss or leak. A decompressed request is limited to 16 MiB. The old and new deadline analysis and validator gave equal results on 10,000 random inputs each.

- 040092e changed the format of relayed batches without raising the protocol version, so an older gateway would misread them instead of refusing the connection.
- An outvoted snapshot of the cut's tick can be offered during a dispute, until the manager's rejection arrives. Copying it needs a further fault.

No assertion, limit or seed was loosened. `OutageDetectorTest` and one case of `RealTimeGuardTest` went with the code that they tested.

## Not covered

f4b42e2 on 32 cores, in a finished run with a total outage, or for its effect on the duration of replays; partitions, old disks and a corrupting worker at the real relay thresholds; the priorities on 16 or more cores, apart from run 401; urgent full collections; overlapping random faults;
clock steps of a majority; moves of large states; real power loss; many machines; and the Python client.
