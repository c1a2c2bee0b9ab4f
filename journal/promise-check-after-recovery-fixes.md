# Fourth independent check of the promises

It covers what changed after [the third check](promise-check-after-fixes.md), from 672d74f to 491a2f4. Its author wrote none of that code, apart from the
fixes below. In 32 runs with 2,674,395 rows, no command was wrong, no answer changed, no report came over 50 ms after its deadline, and all 88 scenario
changes were applied. A simulation showed one way to a wrong state. Two of three runs with over 30 workers exceeded P2's limit.

## Promises and how each was checked

| promise | check of the clients' record |
| --- | --- |
| P1, one configuration per cycle; P4, an accepted input is applied once; P6, faults cost only time | The acceptance checker recomputed every command, and checked its epoch and its copies |
| P2, 99.9% on time under one fault; every other cycle is reported | Misses per change window, and the time of each report |
| P3, a committed change is applied; P5, no partial change | Faults during preparation and at commits, then end states and activation ticks |
| Voting masks one wrong snapshot | One worker writes a wrong record, which would change the output 25 s later |
| A transfer survives its source; other replicas mask a full collection | Commands and misses, with the logs as proof that the mechanism ran |
| Cycles resume without managers; a forward clock step is ignored | Misses and refusals per second and region |
| A revert saves the tables that it drops | Each step writes its tick to a table, which is dropped, restored and exported |

Graphs, feeds and faults came from the seeds below. Most clusters had 3 managers, 3 gateways and 3 to 6 workers on 5 cores. **All timings are from a shared
machine:** another cluster used the disk, and low-priority simulations used the same cores from about run 211 on. Runs marked * kept their data in memory, so an fsync cost
nothing. The deadline was 100 ms unless stated. Build 99f7bcc lacks all three fixes; 5f94840 and 491a2f4 have the first two.

## Every run

| scenario | seed | build | missed of measured cycles | notes |
| --- | --- | --- | --- | --- |
| Control for Unix sockets: a partition, a one-way partition and a slow link on the only replicas of two regions | 201 | 5f94840 | 716 of 4,200 | Those regions had 720 cycles during the faults, so the faults still cut the traffic. The third missed none |
| Six moves of 64 and 32 MiB, each with a failing source or destination | 206* | 5f94840 | 0 of 51,521 | 3 of 18 logged transfers used several sources |
| Four moves, with slow links on all sources too | 208* | 5f94840 | 6 of 50,665 | All 12 used several, and none started again |
| Unread wrong records; the third replica dead; then all workers killed and one wiped | 207* | 5f94840 | 1,655 of 45,095 | None of 18 reached an output. Misses only when all workers were down |
| 16 wrong records, and a move of all replicas 2 s later | 202* | 99f7bcc | 0 of 24,380 | One new host copied wrong states, and replaced 14; finding 1 |
| | 202* | 5f94840 | 0 of 24,380 | No new host replaced one |
| The same, with the right replicas 2 ms away | 210* | 99f7bcc | 0 of 24,380 | 2 replacements on one new host |
| | 210* | 5f94840 | 0 of 24,380 | None |
| The same at 20 ms | 217* | 99f7bcc | 0 of 24,380 | 18 on one new host |
| | 217* | 491a2f4 | 0 of 24,380 | None |
| A right replica restarts instead | 215* | 5f94840 | 3 of 24,380 | |
| Two total outages at changes, with an old or empty worker disk; managers return after 20 s | 204 | 5f94840 | 14,192 of 81,534 | On time within 7 s of each restart, without managers |
| The third check's outage scenario; 1 to 3 replicas | 220 | 491a2f4 | 15,419 of 73,760 | Finding 5 |
| The same with 2 or 3 replicas | 220 | 491a2f4 | 12,783 of 73,778 | On time within 6 s, without managers |
| Two of six workers fail together, twice, then a third; 1 to 3 replicas | 213 | 5f94840 | 24,938 of 143,151 | 6 rewinds; on time within 3 s of the last fault's end |
| 400 components with one replica in 123 regions; each worker in turn gets an empty or old disk | 205 | 5f94840 | 11,621 of 272,081 | On time within 4 s of each restart |
| Two or three gateway clocks step by 0.3 s to an hour | 216* | 491a2f4 | 0 of 19,314 | The third check's finding 3 is fixed |
| By 30 to 220 ms | 212 | 491a2f4 | **7,067 of 22,330** | Finding 3; one `activation_outside_change` |
| | 212 | with b5e8391 | 0 of 22,330 | |
| A region is added during a step of 20 s | 203 | 99f7bcc | 0 of 23,229 | The change took 23.8 s; finding 2 |
| | 203 | 5f94840 | 11 of 24,163 | 0.6 s. The misses had no fault near them; slowest 116 ms |
| Each gateway and worker paused for 7 s in turn, then 16 changes | 211* | 5f94840 | 0 of 351,619 | 7 full collections of 68 to 94 ms |
| 33 workers and 6 gateways on 10 cores; single faults; 200 ms | 209* | 5f94840 | 0 of 74,007 | Probably too few subscriptions for relays |
| The same with partitions; 100 ms | 218* | 491a2f4 | **23 of 103,335** | Stage batching on at least 26 nodes; finding 4 |
| 34 workers, 1,323 components, fan-in 20; smaller heaps; 200 ms | 227* | 491a2f4 | **2,875 of 89,011** | Compiler logs show stage batching and relays; finding 4 |
| A revert drops two tables of 34 MiB; a worker is killed, another wiped; restore; 200 ms | 214* | 5f94840 | 1,848 of 33,000 | Tables exact. An error of the test: it killed nothing, and deleted a running worker's directory |
| | 228* | 491a2f4 | 300 of 33,000 | Tables exact. Misses only while an only replica was down |
| The same with a total outage at the revert's commit | 229* | 491a2f4 | 4,083 of 33,000 | The table comparison failed: it wrongly expected the ticks that the outage had refused |
| The same, comparing with the accepted ticks | 229* | 491a2f4 | 3,503 of 33,000 | Tables exact |
| Each kind of fault in turn, during changes | 219 | 491a2f4 | 139 of 238,729 | None in a change window or during a fault; slowest 112 ms |
| 31 overlapping random faults and 10 changes; 200 ms | 222* | 491a2f4 | 16,882 of 79,222 | |
| Operator commands, replaced nodes, total outage; 200 ms | 223* | 491a2f4 | 6,749 of 53,835 | 3 exact exports; 0 of 41,147 replayed cycles differed |

Nine further attempts did not start. In eight, the code check refused the test component for reading a system property; in one, a JVM could not start under the test's heap limit.

## Findings

1. **One wrong replica could become the majority; fixed in 746cd25.** A move or restart copied a state below 32 MiB from one replica. If that had an unread wrong record,
   its copies outvoted the right state. Four of six new cases in `WrongStateTest` ended with the wrong state. Real processes never went that far:
   in each of three runs only one new host copied it. A voted state now needs a second replica's checksum, which lengthened the move of run 202 from 1.7 to 2.0 s.
   Pairing each new host with another old one was rejected, because it does not cover a restart. A stored snapshot, a lagging replica or the last running one is still copied unconfirmed.
2. **A region that was added during a forward clock step delayed its change by the whole offset; fixed in 14b73f4.** Its group started at the gateways' median wall clock.
   The change was committed, so every later one waited too. A new group now starts no later than the running ones.
3. **Steps of 45 to 145 ms on a majority of gateways refused every input while they lasted; fixed in b5e8391.** An input confirmed a clock by which it was itself late. Ticks were then
   sealed early, so one change was reported applied before its activation tick. Steps below `input_wait_ms` are still followed, and shorten that wait.
4. **With over 30 workers on 10 cores, single faults exceeded the miss limit; open.** In run 227 the nodes used 8.4 of those cores, and five of six faults caused misses, for up to 4 s.
   The worst was a paused worker. Lack of CPU time is the likely cause, but no control with more cores or without relays was run. Run 218 missed 0.7% of its first window.
5. **Two regions still waited 10 s for the managers in run 220.** One worker had a disk from before the change, and those regions had 20 components with one replica. That matches the
   limit in guarantees.md. Their placement was not recorded, but with two replicas no region waited.

## Changed tests

No existing test was loosened between 672d74f and 491a2f4. The edits add cases or share helpers; the browser's timeout moved into `scripts/render-page`. 8c6ce76 gives the simulator's
checker more of the sealed record, and changes no comparison. Finding 1 changed how `WrongStateTest` injects its fault: it now forges the confirming checksum too. Its existing
assertions and timing are the same, but this check is not independent of that edit or of its own three fixes.

## Not covered

P2 at full load, recovery without spare CPU time, states above 64 MiB, the restart of a worker with thousands of voted replicas, partitions or wrong copies on relaying gateways,
the scheduling of machines with 16 or more cores, five managers, the Python client under faults, and real power loss.
