# Bug 310: two inputs of one session stop or split its group

Found by reading [the limits of sealing](../docs/gateways.md#restarting), and shown in the simulator. One session sends two different inputs for one substation and tick, to different
members. The protocol of `4210232e` did not forbid that. One changed byte is enough:

- **Stop.** With the third member down, the group released nothing from that tick on, for the 10 s of the test. That affects all its substations.
- **Split.** The third member decided and released the tick, its own vote was lost, and it restarted on an empty disk. The group then released the other payload for that tick.

**Cause.** [Sealing without a leader](leaderless-sealing.md) makes a complete record a vote of the first round. It assumes that only one record can be complete, but `TickInputs.isComplete` can check only the
sender, so both records get a vote. Either may have been decided with the third member's vote. `TickInstance.deriveEstimate` therefore waits for that member, without a timeout.
If it returns without its disk, `deriveRecoveredEstimate` has one vote for each record, and takes the first.

**Not fixed.** No tie-break helps, because the two remaining members have the same state whichever record was decided. A check in the client libraries would not cover other clients.

The best fix is the quorum rule of Fast Paxos. No estimate of the first round is a vote, and that round decides only if all three are equal. Two equal estimates still lead to a vote in the second round at once.
Agreement then assumes nothing about clients, and the configuration no longer needs to name sessions. A complete tick takes one hop from the slowest member or two from the faster two, whichever ends first.
So it costs up to one more hop and fsync while a member is down or slow, as an incomplete tick does now. This is neither built nor model-checked: `specs/rounds.h` and the recovery models must change first, and
`silent-feeds` and `stalls-large` must be measured again.

**Test.** In `ConflictingInputsTest`, `sealsConflictingInputsWhileAMemberIsDown` and `keepsTheDecisionOnConflictingInputsAfterADiskLoss` are expected to fail. Four controls pass: each fault with
equal inputs, and conflicting inputs without a fault or with a restart on the same disk.
