# How the manager drives a change

## Problem

A leader can die between any two steps of a change, and any node can miss any message or return with an old disk. No such
sequence may leave the graph half rewired.

## Commands or desired state

| option | result |
| --- | --- |
| Commands (prepare, commit, abort, retire), each retried until acknowledged | Not built. Each needs an undo, and a node with an old disk needs a second protocol that sends it everything. |
| Desired state: the leader sends a node its whole assignment whenever the node reports an older version | Chosen. That second protocol is the only one. |

A prepared change is an overlay (`Transition`) on the running `Deployment`. Rollback discards the overlay, so there is no
undo code. Assignments are pure functions of committed entries, so a deposed leader can only send old ones, which nodes ignore.
The cost is a whole assignment for each affected node at each step, where a command would carry only the difference.

## Who a commit waits for

The first rule was: every node that answers polls must store the plan and prepare. Reading it against the fault table showed
two errors.

- A worker with a stuck disk answers polls for ever. It would hold every change for the 60 s timeout and then roll it back,
  even a change in another region. One machine could stop all changes.
- Dropping that wait alone is unsafe. A worker without the plan reports no unprepared replica, so it looks prepared.

Now an obstacle (no gateway majority, no prepared replica, a state transfer in progress) prevents the commit, and a straggler
delays it by at most 3 s. Committing as soon as one replica is prepared was rejected: the other replica would often lag at the
activation tick, which is when a second copy matters most. The 3 s is a judgement, not a measurement.

## Revert

The first revert compared whole component definitions. If the regretted change set version 2, and the overtaken change had
version 2 and a new parameter, the definitions differed, and the overtaken change brought version 2 back. Reverts now merge
field by field. Refusing the overtaken change would be simpler, but would discard an unrelated move.

Resetting state gives the component a new stream, as if it were removed and added in one epoch, so workers needed no new code.
Restoring the state from before the change is not built. It needs a snapshot at each activation, kept beyond the next cut.

## Repair

Three errors in the first version, each now a case of `RepairTest`:

- A new leader has seen no node down for 10 s yet, so it assigned a repaired replica back to its dead pinned worker. A worker
  that is down and has no replicas now gets none.
- After an outage, the first worker to return would receive every replica. Repair now waits 120 s while most workers are down.
- That fix alone was not enough: as soon as half had returned, the rest counted as lost at once. The delay now starts again.

## Cuts

The fake workers of `CutTest` report snapshots at ticks that are not multiples of the interval, as real ones do after the
interval has doubled. The search stopped at its first candidate, the last multiple, and missed newer snapshots. The same tests
showed a cut being recorded before the first activation tick. Both are fixed.

## CPU time

`scripts/test ManagerBenchmark` runs the leader and fake nodes on one thread, without Raft, and prints that thread's CPU time.
These are the ranges of five repeats in one JVM, on a 2-core VM that was running other builds, so they are noisy. The change
swaps 50 components.

| components | workers | plan, ms | submit to applied, ms | idle before, ms/s | idle after, ms/s |
| --- | --- | --- | --- | --- | --- |
| 2,400 | 6 | 87 to 208 | 147 to 241 | 26 to 47 | 15 to 29 |
| 24,000 | 60 | 717 to 1,546 | 1,117 to 1,424 | 193 to 252 | 144 to 175 |
| 24,000 | 1,000 | 879 to 1,128 | 870 to 1,440 | 195 to 349 | 172 to 212 |

"Before" ran the repair and cut round twice a second. "After" runs it every 1.5 s while no replica lags and the desired state
is unchanged. Each was run once. A third of the rounds did not give a third of the cost; the rest has not been profiled.
