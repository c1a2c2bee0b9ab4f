# Second independent check of the promises

It followed the new transport, entry slabs, voting, saved state, node replacement and replay. Its author wrote none of that code.
[The first check](promise-check.md) had at most 4 substations.

## Promises and how each was checked

| promise | check of the clients' record |
| --- | --- |
| P1, one configuration per cycle; P4, an accepted input is applied once and no answer changes; P6, faults cost only time | The acceptance checker recomputed every command and checked its epoch |
| P2, 99.9% on time under one fault; every other cycle is reported | Misses per change window, and the time of each report |
| P3, a committed change is applied; P5, no partial change | Faults just after commits, then end states and one activation tick |
| Voting masks one wrong replica; two that differ recompute | A component that flips a state bit on one worker, also while a second worker is slow, partitioned or paused |
| An export is the exact state after its tick; imports and restores act at the activation tick; a used import may be deleted | The reference model's state was compared with each file, and replaced at the reported ticks |
| A replaced node of any role catches up | Later faults and changes, with every command recomputed |
| `explain` and `replay` show what ran | Commands, payloads and versions against the reference model; the count of differing cycles |

Graphs were random, with uneven regions and delayed loops. Feeds had jitter, drops and duplicates; some were silent or late.
Some components changed their output size in every tick, around the 112 bytes of a slot and up to 96 kB; the checker was extended for that.
Clusters had 3 managers, 3 gateways and 3 or 4 workers on 2 cores. *Shared* means that another job was running when the run began.

## Every run

| run | build | substations, replicas, deadline | faults | result |
| --- | --- | --- | --- | --- |
| Operator 1, shared | f35cc74 | 28, 1 to 3, 200 ms | Worker killed at a commit | The test's driver failed before it recorded its change, so the checkers reported wrong commands. With that change entered at the first tick of epoch 2: 71,120 rows, no violation |
| Operator 2, shared | 3c4e531 | The same | Also a replaced gateway | 71,120 rows, no violation. The second export failed (finding 1), which ended the commands |
| Voting | 3c4e531 | 21, 3, 200 ms | 41 corrupted steps, kill, partitions, slow link, pause | 32,760 rows, no violation. 387 missed, all around a second worker's fault; slowest 2.2 s |
| Overlapping faults | 3c4e531 | 25 to 30, 1 to 3, 250 ms | Slow links with a partition, wipes, clock jump, pause; total outage after a commit, with two empty disks and one old one | 49,022 rows, no violation, 4 changes applied. 15,855 missed; finding 4 |
| Single faults, shared | 3c4e531 | 79 to 84, 2 or 3, 100 ms | Partition, one-way partition, slow link, wipe, old disk, in turn | 132,297 rows, no violation, 6 changes applied. **Over the miss limit**; finding 2 |
| Starvation | 27de163 | 8, 2, 400 ms | Gateway majority partitioned three times, twice beside 32 busy processes | 17,600 rows, no violation; finding 3 |
| Operator 3 | 27de163 | 28, 1 to 3, 200 ms | Each role replaced; total outage at a restore's commit; wipe at an import's commit; all workers killed after the import was deleted | 71,120 rows, no violation; 11,337 missed. 3 exports and 6 explanations were exact; 0 of 47,583 replayed cycles differed; a replay across the restore was refused, as documented |
| Slow link alone, to isolate finding 2 | 27de163 | 80, 2 or 3, 100 ms | That run's slow link, twice; no change | 51,200 rows, no violation. **Over the miss limit**: 47 of 33,159 |

## Findings

1. **State transfers collapsed on a slow path; fixed.** With the CPU saturated, an export of 3 MiB timed out at 2 MiB. The manager
   repeated each request for a 1 MiB part every 250 ms, so duplicates delayed later parts. It now sends such a request once.
   `StateRelayTest` failed at the third part before the fix. Operator 3 had the fix but no other job beside it, so only the test shows the effect.
2. **P2 was not met; open.** 2,570 of 100,581 cycles were missed, and 78 of 1,371 in the worst change window. 2,333 came 1 to 6 s
   after one gateway's 1 Mbit/s link was restored. The other job may explain them, but the unshared run with overlapping faults also missed
   187 just after such a link was restored. Alone, one of two restorations was followed by 47 misses, so most of the burst did not recur.
   The cause of the rest is unknown; the gateway's backlog is a guess. The silent substations made
   ticks wait for `input_wait_ms`, so the median was already 48 ms.
3. **Reconnection under starvation works; elections do not.** At a load average of 49, inputs sent from 0.6 and 1.5 s after the partitions
   ended were accepted; the first check saw 30 s of refusals. Most cycles were on time again after 14 and 7 s, and at once without
   starvation. But the managers, which run at nice 12, had no leader for the whole 50 s, so a change took 46 s.
4. **A total outage with an empty gateway disk seems to wait for the managers; fixed below.** Gateways listened 9.5 s after the outage began, but
   inputs were refused for 18.5 s. Allowing for the 64 buffered ticks, sealing resumed about 1 s after a manager led. Probably the empty
   gateway needs its assignment before its restarted peers can recover from it.

## Work on findings 2 to 4

**Finding 4 had two causes.** The guess was right: a gateway without an assignment ignored `Recover`, so neither peer became a voter. Copying
the assignment from a peer was rejected, because each gateway has only its own part. Instead the gateway answers with a batch whose highest known
group is lower, which recovery already counted as "no votes here". Groups in its seal log, and ended ones, count as known. With that
fix alone, three of the four cases of `GatewayRecoveryTest` still failed: a restarted worker refused to rewind until a manager had named the cut.
Rewinding is safe without it. Recreating an initial state still waits for a manager. A wiped node stays down until it gets its assignment.

**Finding 3 was worse than nice 12.** Ratis was started on the control lane, so its threads inherited that lane's 12 on top: nice 19 in a local
cluster, and 12 on a manager's own machine. It now starts on the log lane, and its threads then get nice 0 where that is permitted. Starting the
JVM and the server, and planning, stay low. Time from pausing the leader until another was reported, on 2 cores:

| nice value of Raft's threads | 8 busy processes | 32 busy processes |
| --- | --- | --- |
| 19 (before) | None in 14 s | Not run |
| 12 (now, without the permission) | 7.6 s | None in 14 s |
| 0 (now) | Not run | 4.2 s when set from outside; then 5.4, 3.3 and 8.3 s |

**Finding 2.** In the shared run, every region slowed together, including those with little traffic, which points at CPU and not at ballots.
Reading the catch-up paths found an amplifier. A lagging gateway repeats its request for decided records every 100 ms, and that for results as well.
Each repetition queued another full reply of up to 64 or 256 KiB per group behind the slow link. A repeated request now gets one record or block,
after which the gateway asks for the rest. Backing off instead would have delayed recovery from a lost reply. `GatewayRecoveryTest` bounds those replies by the
live traffic, and failed before. One more run of the slow link alone, on 1c8edcc, missed 0 of 33,174 cycles, and the slowest took 54 ms.
That build also had real-time scheduling, so the gain of this fix by itself is unknown.

## Not covered

P2 at full load, states above 3 MiB, five managers, `node add`, `replay --candidate` and real power loss.
