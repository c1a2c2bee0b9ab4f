# Third independent check of the promises

It followed the fixes for [the second check](promise-check-under-load.md), real-time scheduling, cheaper renewals and the CPU work on
steps, messages and timers. Its author wrote none of that code. In 28 runs with 3,051,099 rows, no command was wrong, no answer changed,
and all 115 scenario changes were applied. P2 was not always met beside busy processes.

## Promises and how each was checked

| promise | check of the clients' record |
| --- | --- |
| P1, one configuration per cycle; P4, an accepted input is applied once; P6, faults cost only time | The acceptance checker recomputed every command, and checked its epoch and its copies |
| P2, 99.9% on time under one fault; every other cycle is reported | Misses per change window, and the time of each report |
| P3, a committed change is applied; P5, no partial change | Faults during preparation and just after commits, then end states and one activation tick |
| Voting masks one wrong replica | A component that flips a state bit on one worker, beside partitions and pauses |
| Exports, imports and restores are exact; `explain` and `replay` show what ran | The reference model's states and commands; two of the three components had one replica |

Graphs, feeds and fault schedules came from the seeds below. Regions were uneven and output sizes varied; some feeds were silent, late or
duplicated. Clusters had 3 managers, 3 gateways and 3 to 5 workers on 10 cores of a 32-core machine. **All timings are from a shared machine:**
simulations used the same cores for most of the time, and another cluster used the same disk. The deadline was 100 ms unless stated.

## Every run

| scenario | seed | build | missed of measured cycles | notes |
| --- | --- | --- | --- | --- |
| Each kind of fault in turn, during changes; 125 substations | 112 | d23f38b | 0 of 228,190 | |
| Old disks of each role during changes; about 130 substations | 104 | 916c09d | 0 of 188,573 | |
| | 121 | 44e7528 | 0 of 193,800 | |
| Partitions, one-way partitions and pauses during changes; mostly three replicas | 111 | 916c09d | 0 of 181,081 | |
| | 122 | 44e7528 | 0 of 181,985 | |
| Voting with corrupted steps | 103 | 916c09d | 0 of 49,872 | 36 corrupted steps |
| | 118 | 44e7528 | 166 of 49,858 | 59 corrupted steps; misses only while a second worker was faulty |
| Silent and late groups; one clock jumps by 30 ms to an hour, either way | 102 | 916c09d | 0 of 50,864 | 1,337 `silent_cycle` reports, an error of the test: one feed sent up to 4 s late. Each was reported when it was sent |
| The same, with that feed at most 0.9 s late | 119 | 44e7528 | 0 of 51,981 | |
| Two gateway clocks jump by 20 s, either way; `step_when_absent` | 107 | 916c09d | 4,104 of 7,028 | Findings 1 and 3. The checker reported wrong commands until it was extended for that option |
| Two total outages with a wiped gateway; the second at a commit, with an old worker disk; managers return late | 101 | 5b1d998 | 9,257 of 72,509 | On time within 4 s of each restart, without managers |
| | 116 | d23f38b | 10,101 of 72,834 | Within 4.2 s. 33 misses had no fault near them; slowest 117 ms |
| | 126 | 44e7528 | 9,778 of 74,399 | Finding 5 |
| Manager leader paused, partitioned and killed; 32 busy processes on 2 cores; 400 ms | 110 | 916c09d | 0 of 9,588 | New leaders after 6.2, 3.7 and 6.6 s; changes took 17, 11 and 11 s |
| Each gateway's link at 1 Mbit/s in turn; 80 substations | 108 | 916c09d | 0 of 67,392 | |
| The same beside 20 busy processes | 109 | 916c09d | **631 of 65,788** | Finding 4 |
| | 114 | d23f38b | **892 of 66,341** | Finding 4 |
| The same, logging the rig's safepoints | 114 | 44e7528 | 0 of 66,341 | Slowest 99 ms |
| | 125 | 44e7528 | 0 of 67,222 | |
| The same without the permission for real-time scheduling | 113 | d23f38b | **4,476 of 66,315** | As documented. The rig sent 3,523 inputs late |
| Control: busy processes, no fault | 109 | d23f38b | 0 of 65,788 | |
| Control: busy processes and the relay, no slow link | 109 | d23f38b | **67 of 65,788** | The rig sent one tick 81 ms late |
| 31 overlapping random faults and 10 changes; 1 to 3 replicas; 200 ms | 106 | 916c09d | 13,978 of 80,811 | |
| | 115 | d23f38b | 16,780 of 85,822 | |
| | 117 | d23f38b | 11,827 of 84,362 | |
| | 127 | 44e7528 | 6,694 of 92,424 | |
| Operator commands, replaced nodes, total outage at a restore; 200 ms | 105 | 916c09d | 5,268 of 56,258 | 3 exact exports; 0 of 12,593 replayed cycles differed; finding 6 |
| | 120 | 44e7528 | 5,236 of 54,450 | 3 exact exports; 0 of 12,845 differed; finding 6 |

The second check's finding 3, elections, is fixed where real-time scheduling is permitted. Its finding 4, the wiped gateway, is fixed.
Its finding 2, the slow link, remains as finding 4 below.

## Findings

1. **Clients executed the commands of future ticks; fixed in 19aab6f.** Two fast gateway clocks seal future ticks without inputs, and a
   component with `step_when_absent` computes them. In run 107, 4,807 commands arrived up to 20 s early. Both clients checked only for lateness.
   They now withhold a command that arrives more than one deadline before a tick without an accepted input. `CycleTest` failed before the fix.
   The history does not record executions, so no run shows the fix. The Python client was checked by hand.
2. **A plain `revert` could delete state for good; fixed in 08ad607.** It removes the components that the reverted change added. Unlike `apply`, it
   asks for no confirmation and has no `--save-state`, so above 64 MiB there was no restore point. It now always saves one in that case.
   A confirmation would have needed a plan for reverts. `SavedStateTest` failed before the fix. The cost for a very large revert is not measured.
3. **Fast clocks on a majority of gateways stop the region for the whole offset; fixed later (clock-steps.md).** A jump of 20 s that lasted 2 s refused
   inputs for 22 s, because sealed ticks are final. Nothing bounds the offset. Limiting how fast the sealing clock may gain on the monotonic one would.
4. **Slow links beside busy processes exceeded the miss limit in two of four runs with real-time scheduling; open.** Run 109 stalled twice while a link was slow, and run 114
   once just after one was restored. Each time the rig itself sent late, by up to 594 ms, and in run 114 it reported 700 cycles over 50 ms after
   the deadline. The rig also hosts the relay, and the control with only the relay stalled too. So the stall is in the rig's process, which includes
   the client library. The guess was a safepoint, but the two runs that logged safepoints did not stall; the longest took 18 ms.
5. **After a total outage at a commit, one region waited for the managers; see recovery-under-load.md.** In run 126, about 60 cycles a second stayed late for 12 s after the other
   regions had recovered, until the change was reported applied. The change moved components, and one worker had an old disk. The cause was not traced.
6. **With less than 20% of its disk free, a gateway keeps no input history.** That is documented, but nothing is logged. This machine's disk was in that state, so in
   each operator run two replays of old ticks were refused, and three of six explanations had no payloads.

## Changed tests

No existing test was loosened between 59356bf and 44e7528. `PacerTest` no longer expects a slowdown at 30 ms with a correct clock. That follows the documented new
policy; its bounds are the same at 75 ms, and the old case remains for wrong clocks. `RealTimeGuardTest` now expects a cold loop to keep the normal priority.
The other edits add assertions or cases.

## Warnings and options in the manual

Findings 1 to 3 came from rereading them. These caveats remain, and are stated there:

- A wrong state can enter a cut before any output differs, and two replicas cannot mask a wrong copy. Both need corrupt memory or nondeterministic code.
- Without `--base-epoch`, an outdated network file undoes newer edits. The plan shows them, and deleting state needs a confirmation.
- A node that restarts without its revocation list accepts revoked certificates again.
- Only four restore points are kept, so four later changes expire the one of finding 2.

## Not covered

P2 at full load, states above 12 MiB, failing steps, five managers, one connection per substation, the Python client under faults, elections without
real-time scheduling, replay from archived inputs, and real power loss. The shared step context and the generated codec were checked only through
the commands of all runs and, for the context, by reading.
