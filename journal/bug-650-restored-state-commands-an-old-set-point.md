# A restored state commands an old set-point (bug 650)

## Problem

A test with real processes and a mock station sent the set-point 33, then reverted a change with `--restore-state`. The station got 33, 5, 33, with no fault. Held values are part of a snapshot, so the restored consumer had the 5 of
its restore point, and a reset one had none. The managers sealed the current value again only after they had logged the activation: two ticks later, or seconds if the leader failed then.
The manual described the gap, and the simulator's checker asked only for the value at the end of a run.

The invariant is now that **a consumer never steps on an older value than one that was applied to a component of its name**.

## Options

Only the last was built.

| option | why, or why not |
| --- | --- |
| The new replica takes the values of the one that it replaces | A replaced state has a new stream, perhaps on other hosts, and a reset is the remedy for a state that is lost or disputed. A new consumer and a restored backup have no predecessor |
| The consumer does not step until the value arrives | Every such change would miss cycles, and a cycle would wait for a manager |
| Offer the value for the tick of each activation attempt | An offer can be missed, and the *go* is decided before that tick's record |
| Gateways repeat the last sealed value at each activation | They would need a further state that survives cuts and changes of members, and a new group has none |
| The values are part of the plan | A change can be held for hours. A new epoch number for each value repeats the rehearsal, and a model sends ten values a second |
| **The revision gets its initial values after the commit** | Sealing has no new rule, and the history has the values for every replay. Such a change takes one more exchange with the workers, and a value sent meanwhile is some ticks late |

## Design

1. The plan names the signals that a revision begins to read. A worker does not step that revision while their values are undetermined, so a replica with an old assignment is late, and never wrong.
2. The commit adds an `ActivationBarrier` to the log. The leader sends no new offer of those signals to the change's groups. Other groups get theirs, so an activation that hangs blocks no other region.
3. Once the earlier offers are answered, usually in the commit itself, the log has every value that those groups seal before the activation. The state machine writes the newest into the revision.
4. The leader requests the activation when most hosts of each consumer have that assignment. The managers can then fail without delaying a cycle.
5. At the activation tick, the values replace those of the state. Their age is not compared, because an imported state may have a later value of another cluster.
6. Once the change is applied, the withheld offers are sent. They are answered as missed, and retried.

A partly applied value counts too, because the replaced consumer may have had it. Events stay exempt: a reset that followed the restore point must not release the latch of the restored state unasked.

## What failed

The first version waited in step 4 for each host to report the version that has the values. But a worker's version rises only when its own assignment changes. In seed 680030, one of the first 100, the same change revised another
consumer on a worker of its own, and stayed committed for good. A worker that has acknowledged its newest assignment now counts as well.

## Checks

`SignalHistory` gives the reference interpreter the logged initial values, checks that some group has sealed each, and checks the invariant after every tick. `SignalRestoreTest` computes the expected values by itself, for a restore point, an import and a backup.

## Open

- The held output of a slow component is restored with the state too. It has its true age, and the producer's next output replaces it.
- A revision keeps its initial values in the assignment and in the history, once for each consumer. That matters only for many consumers of a long signal.
