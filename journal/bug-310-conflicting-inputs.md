# Bug 310: two inputs of one session stop or split its group

Found by reading [the limits of sealing](../docs/gateways.md#restarting), and shown in the simulator. One session sends two different inputs for one substation and tick, to different
members. The protocol of `4210232e` did not forbid that. One changed byte is enough:

- **Stop.** With the third member down, the group released nothing from that tick on, for the 10 s of the test. That affects all its substations.
- **Split.** The third member decided and released the tick, its own vote was lost, and it restarted on an empty disk. The group then released the other payload for that tick.

**Cause.** [Sealing without a leader](leaderless-sealing.md) made a complete record a vote of the first round. It assumed that only one record can be complete, but `TickInputs.isComplete` can check only the
sender, so both records get a vote. Either may have been decided with the third member's vote. `TickInstance.deriveEstimate` therefore waits for that member, without a timeout.
If it returns without its disk, `deriveRecoveredEstimate` has one vote for each record, and takes the first.

No tie-break helps, because the two remaining members have the same state whichever record was decided. A check in the client libraries would not cover other clients.

## Options

So not every majority may decide in the first round. The figures are from `scripts/simulate --latency` with the network of `stalls-large`: 10 or 30 s without stalls, and 60 s at
`--stall-scale 2` for each of the seeds 1 to 6, which is 288,000 cycles. Quantiles are the mean of the seeds. The sites are 5, 7 and 10 ms apart.

| first round decides with | p50 without stalls, ms | missed, by seed | p50, ms | p99.9, ms |
| --- | --- | --- | --- | --- |
| Any two members (the bug) | 19.0 | 41, 0, 0, 0, 9, 0 | 34.7 | 82.3 |
| All three, as in Fast Paxos | 21.2 | 146, 0, 3, 7, 82, 10 | 39.5 | 93.4 |
| The nearest pair | 19.0 | 69, 0, 3, 2, 40, 5 | 37.0 | 89.1 |
| The pair that is usually first at the others | 19.0 | the same: it never left the nearest pair | 37.0 | 89.1 |
| The farthest pair | 21.2 | 113, 0, 3, 5, 14, 7 | 38.6 | 92.2 |
| The pair with the least expected square of the sealing time | 19.0 | 42, 0, 3, 0, 50, 8 | 37.1 | 87.0 |
| The pair with the least expected fourth power | 19.0 | 44, 0, 3, 0, 25, 7 | 38.2 | 86.5 |

One pair is never slower than all three, because three equal estimates include it. The farthest pair was tried because its worst case with one stalled member is 14 ms, where the nearest pair's is 20.
It wins only when the central gateway stalls most, so the choice has to follow measurements. "Decide the first round only if all members are equal" has the second row, and "Return to one fast quorum" removes it.
"Let only one fast quorum vote in the first round" has the fourth row, and "Choose the fast quorum by its expected tail" replaces it.

**The fix has a price.** Under these stalls it adds 3.5 ms to the median and 4 ms to the p99.9, and 79 cycles were missed instead of 50. A member that hears the third one first also enters the second round,
which is one more fsync and batch. The worst case is still two hops, so admission is unchanged. In return, no session has to be named: a new substation or a restarted client gets one round at once, and so does a tick with an entry.

**Separate machines then refuted the fourth power.** On 37 of them it chose the 10 ms link to avoid a central gateway that was often a few milliseconds late, and the median tick was sealed at 23 ms instead of 17.6. The simulator's stalls are
longer, and had hidden that waiting a little is cheaper than a second round. A member now counts as late after 3 ms plus half of the longest link delay, instead of 3 ms, and the square is back. The same runs on a later build:

| choice | missed, by seed | p50, ms | p99.9, ms |
| --- | --- | --- | --- |
| Fourth power, 3 ms | 46, 0, 2, 3, 39, 5 | 38.8 | 86.9 |
| Fourth power, 8 ms | 46, 0, 2, 6, 17, 5 | 38.7 | 87.2 |
| **Square, 8 ms** | 53, 0, 2, 0, 8, 2 | 37.5 | 86.1 |

A late tick misses up to 20 cycles, so the counts differ by only a few ticks. With slower machines, where 15% of the cycles were missed, 12 further seeds showed no difference. A silent member now leaves the fast quorum without
waiting for the moving average. The second round refers to the first round's record, so a tick's payloads cross the network six times however many rounds have them.

Not built: each member could decide with a partner of its own, since two members that recover know their own decisions. That needs an fsync of the decision before its release, and by calculation it gains less than the choice of the pair.

## What the models found

- A member that copies a peer's first-round vote must drop the vote, or there is a second fast quorum.
- An old disk can bring back a first-round vote of an abandoned history. Recovery then cannot tell it from the decided one. So a restarted member casts no such vote for one window, and `members.h` checks that this bound covers its lost votes.
- That planted bug went unnoticed at first, even in 24 million states: the wrong decision needs a third round, and the restart models have two. They now assert that a recovered estimate has the decided record.
- **That assertion also refuted the first fix**, which was committed for about half an hour because only the planted bugs' results were read. A member that had lost its disk copied its partner's first-round vote without the vote, and could then
  merge that decided record with the third member's. It now takes the record to the second round. 464 seeds of `SealingFaultTest` had not found this; `TickAgreementTest`, which takes the models' steps with the real code, does.
- With old disks and a second restarting member, it also found an older fault, which needs two lost disks of one member within one tick. A recovering member combined an early answer of one peer with the other's old disk, and so passed
  the round in which those two had decided. Asking both again when either restarts was refuted too: the third member can still decide with the dead process until it hears the new one. So an answer now names the processes
  that its sender accepts, and is discarded if one of them is outdated.

`SealingLatencyTest` allows what that price needs, and no more. The pair sends one batch per peer and tick where it is the nearest, and two only with equal delays; the third member always needs a vote of the second round.
A crash costs a second hop for at most 1.5 s, also right after another member's restart.

**Test.** `ConflictingInputsTest` gives the other input to each member, and stops, restarts or wipes each. The sealer no longer sees sessions, so the two senders of `SealingFaultTest` are this case too.
