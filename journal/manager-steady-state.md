# The managers in steady state

## Problem

With 12,000 components and no change, the three managers used 7.4 µs of CPU time per cycle, against a target of about 1. In the leader's profile, the maintenance round took 144
samples, the health log 53, the layout of cuts 37 and the event loop 66. Each round ran every resolver and the repair planner over all components, to find nothing.

## What changed

| change | what it skips |
| --- | --- |
| `RegionScreen` | The resolvers of a region, unless the log or a report has something unusual for it: a holder that is down, lags or is suspect, a dispute, a lowered quorum, a move, or differing snapshots |
| `RepairSchedule` | The repair plan, while no region is unusual, the nodes are the same and the last plan was empty. It runs again 2 s after a change, for rebalancing, and every 30 s |
| `SnapshotVote` as linked copies | Two sorted maps for each component and round |
| `CutPlanner.findCandidates` | Three passes over a region that has no new snapshot |
| `ComponentHealth.isUnremarkable` | The quorum arithmetic of a component whose replicas have all recovered |
| The health log on the bulk lane | It no longer delays the layout of a change |
| `RegionIndex` | For the scope of each queued change, a pass over the network after every log entry |

The screen looks for reasons to act, and does not remember verdicts. Remembering a region's verdict until one of its reports changes was the other option. But a worker's list of
snapshots changes whenever any of its regions writes one, and the resolvers also depend on time.

## Measurements

`dense-large` without its change: 2,000 substations on six cores, without ahead-of-time profiles. Milliseconds of CPU time per second, over 30 s that began 28 s after the first network. One
run each, with 5% and 15% steal. "After" includes [the deltas](assignment-deltas.md) and the workers' reports by exception. The changes above were not measured one by one.

| thread | leader before | after | each follower before | after |
| --- | --- | --- | --- | --- |
| Bulk lane: maintenance, and now the health log | 65 | 29 | | |
| Control lane and its pool: layouts, and formerly the health log | 37 | 6 | | |
| Garbage collection | 31 | 15 | 1 | 1 |
| Event loop | 32 | 36 | 10 | 10 |
| Compiler | 42 | 39 | 13 | 18 |
| Ratis, gRPC and others | 16 | 18 | 15 | 15 |
| **Total** | **223** | **143** | **39** | **44** |

Over the whole measured run, that is 6.1 instead of 7.4 µs per cycle. **The target is missed.** It allows 40 ms per second for all three managers, and one idle follower uses that much.

- A third is the compiler, which had not finished after a minute. Trained profiles were not tried.
- A follower's event loop and its Raft heartbeats take 25 ms per second, whatever the network's size. They were not profiled.
- The leader still visits every component for the health log (each 2 s), the snapshots' digests (each round) and the cut (each 10 s). At 24,000 components, one such pass takes
  10 to 20 ms on this machine and not the 1 ms that was first assumed; the samples lie on the first read of each object. Workers could report a missing snapshot as an exception, and
  one digest for each fragment.
- The largest part of the leader's event loop is decoding statuses. Those of gateways are still complete.

## Whole networks in the log

A change with a base is logged as its edits: 87 bytes for a swap of one component. The client now also sends only those, because parsing both networks took more of the leader's time than
planning did. Two entries still grow with the network, and were left so. At 24,000 components, a change without a base has 174 kB and takes 27 ms to apply, and `Prepare` repeats the
substations of every group in scope, in 23 kB and 0.9 ms.
