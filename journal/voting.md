# First copy, or two equal copies of three

## Cost

One manager, 3 gateways and 6 workers ran as processes on a shared 2-core machine, with two regions of 20 substations, 8 stages and 3
replicas. In the *remote* region every edge crosses processes; the *local* region runs wholly on three workers. For the second half of a run,
`slow_link` gave the workers of the second site 2 ms each way, and those of the third 3 ms. First copy was forced by a temporary switch
in `Layout.isVoted`. The policies alternated, three runs each, with 5 s per half. Cells are p50 / p99 in ms.

| policy | local | remote | local, with delay | remote, with delay |
| --- | --- | --- | --- | --- |
| first copy | 6.8 / 19.6 | 10.9 / 40.5 | 4.7 / 19.6 | 8.3 / 24.1 |
| first copy | 5.8 / 12.5 | 9.3 / 16.9 | 4.6 / 10.2 | 7.1 / 22.1 |
| first copy | 9.6 / 236.6 | 15.4 / 279.0 | 5.2 / 23.5 | 8.8 / 27.6 |
| voting | 7.9 / 23.4 | 13.6 / 30.4 | 11.6 / 21.9 | 35.2 / 50.1 |
| voting | 111.6 / no command | 189.9 / no command | 121.2 / 359.0 | 282.2 / 607.8 |
| voting | 8.5 / 23.2 | 16.6 / 28.5 | 12.0 / 21.6 | 36.2 / 50.1 |

The second voting run missed 5,637 cycles and the third first-copy run 400; the others missed none. Other jobs on the machine are the likely
cause: the nodes used 7.0 s of CPU in the bad voting run and 7.1 s in the first one (first copy: 5.3 and 5.9 s). The second half has warmer JVMs.

First copy hides a slow site completely. Voting pays the second site's delay once per edge that crosses workers: about 27 ms over 8 remote
stages, and about 7 ms when a region stays on its workers. A wrong command costs more than that, so voting is the default at three
replicas. Admission falls back to first copy, for the whole network, only if the bound with voting misses the deadline (`AdmissionTest`).

## Wrong answers that the first design had

| case | fix |
| --- | --- |
| An equal copy of tick t + 1 confirmed tick t, whose other copies were lost | Each tick needs its own equal copy; a later one triggers gap repair |
| With one replica dead, the first of two differing copies passed after a timeout | A disputed tick never passes on one copy. Both replicas recompute from the last cut |
| An outvoted replica's snapshot shared a file with others, and returned after a restart | A tombstone file revokes it |

Reseeding one disputing replica from the other was rejected, because either may be wrong. So was deleting their snapshots: a cut that
neither knows yet may depend on them. They overwrite those snapshots instead.

Those fixes passed their unit tests. `WrongReplicaTest` then corrupted an input in a whole cluster, with a dead third replica on odd seeds:

| seeds with a wrong command | cause | fix |
| --- | --- | --- |
| 2 of 30 | The right replica waited for a dispute upstream, so its subscribers took it for dead and accepted the wrong one alone | A publisher answers `Pending`, and the vote waits up to 5 s for it. Giving up on dead replicas takes 200 ms longer |
| 9 of 120 | Repair copied the wrong state, and two wrong replicas outvoted the right one. Or the cut advanced during the recomputation, and the replica skipped to a later, wrong snapshot | A worker that knows of a dispute offers no current state, and a recomputing replica follows the cut |
| 0 of 160 | | |

No seed failed with all three replicas alive. One window remains: repair can copy a wrong state before its worker learns of the dispute.
Closing it needs a digest of each copied state that two replicas confirm; promise-check-after-recovery-fixes.md added that.

## Voting on snapshots

A wrong record that no step has read changes no output, so it could enter a cut, and every later recomputation would start from it. Snapshot files already had a
CRC-32C per block, and equal states have equal images. Workers now report a hash of those checksums, which costs no further pass over the state.

| case | choice | reason |
| --- | --- | --- |
| The third snapshot is late | The cut does not wait; a wrong one is revoked afterwards | A slow worker must not delay cuts |
| Two differ, and no third exists | Both recompute, once per tick | Either may be wrong |
| Three differ, or two without voting | A warning only | No copy is better, and blocking cuts would fill the seal log |

`WrongStateTest` flips one bit of a state on its way to a restarted replica, with the third replica alive and dead.
