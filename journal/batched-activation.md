# Several changes in one activation

## Problem

Every change of a connected graph has all groups in its scope. A group has one attempt open at a time, which takes four ticks at 20 Hz, and the managers asked for the next only after they had logged the last.
So one graph could take at most 300 changes a minute, and the aim is 600.

## Options

| option | changes a minute at 20 Hz | verdict |
| --- | --- | --- |
| A scope smaller than the region | No limit for edits near the substations | Not built. All inputs of a fragment must have one epoch, and an edit of a wide-area scheme reaches every group anyway |
| Several open attempts, one per tick | 1,200 | Not built. A no-go would have to abort the later attempts, and each group would be in doubt about several ticks. Every record would have an entry |
| One attempt for the highest committed epoch, which implies the lower ones | No limit | Rejected while writing the worker's side. A worker with an old assignment would take a rolled-back epoch for activated |
| **One attempt that lists its epochs** | No limit | Chosen. The two-phase commit is unchanged |

The rate has no limit because the batch grows with it. A change that is committed just after an attempt has started waits for that one: in `ActivationTest`, 100 epochs at 10 a second each activate within 10 ticks, without a no-go.

## Rules

- Only independent changes may share a tick. A change keeps its locks until it is applied, so all committed ones are independent.
- Only changes with the same groups, in the same order, share an attempt. So one epoch has one deciding group, and a no-go can name an attempt by its epoch and tick.
- A request may be outdated, so a go skips the listed epochs that already have a tick.
- Ticks carry the highest epoch. The lower ones run no tick, and workers learn their activation from the group's epoch stream, which lists them.
  Copies of that stream are compared, so the list is part of the replicated state, and has the last four activations. At first it had only the one in force. Workers that restarted
  during a stream of changes then stood still until a manager returned, which `ChangeStreamTest.restartedWorkersLearnTheActivationsWithoutManagers` shows.
- Gateways report every epoch that their assignment does not show as applied. A cut stays before the lowest, and one log entry applies a batch.

## A group that switches alone

It needs no votes, so its attempt is also its go, and a no-go cannot occur. The lead remains only so that the members know the new revision when they start the activation tick: two ticks at 20 Hz instead of four, and four at 120 Hz instead of seven.
A stored attempt without that mark still waits for its separate go. The shorter change exposed a race: a subscription learned the new hosts of a move only once that was applied, about when the old ones stop.

## What activation costs the cycles

Nothing that the simulator can measure. With `connected-stalls-large` at a stall scale of 1.5 and 240 swaps, the mean latency of the ticks from T-7 to T+3 was 31.5 to 32.6 ms, against 32.1 elsewhere, and none was missed.

## Model

`activation.pml` has 5.1 million states with two groups, two epochs and nine ticks. It finds five further planted bugs: a go without votes beside other groups, an attempt that omits an earlier epoch, a go that repeats one, a batch of dependent changes, and a cut that
stays only before the newest epoch. `SealingFaultTest` now commits epochs while others are pending, and checks that all members report one tick for each.
