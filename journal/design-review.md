# Design review

## Problem

The transport and the stream buffers had just been rewritten, and `rig`, `cli`, `node`, `client`, `engine` and gateway delivery had
never been reviewed. A model that wrote none of them read them, with the recent changes to managers and workers, and every caveat in `docs/`.

## Defects

None was in the new buffers or in the framing. Most were at the edge of an operator's task, and three stood in the docs as caveats.

| defect | options | choice |
| --- | --- | --- |
| A new version that omitted a table deleted it, while the plan showed 0 B to delete | Compare the two formats in the manager; have the worker load the old JAR too; send the worker the old format | The last. Only the component's migration plan tells a renamed table from a dropped one |
| Removing a component whose state starts empty needed no confirmation, because workers report only sizes from 1 MiB on | Report every size; add a flag to the profile | The flag. Polls would otherwise visit every replica again |
| `apply --id USED other.yaml` printed the earlier change's success, and a test required that | Compare in the command; store a hash of the request | The hash, which also covers API clients. It omits the base epoch, which differs in an honest repetition |
| An unchecked exception in a socket handler reached Netty, which then sleeps for 1 s on the event loop | | Close that socket. No input that causes one was found |
| Each result query for an unknown group added an entry to the result log's memory | | Reads add nothing |
| An added host and the Python client had no revocation list | | Both get it. The Python client reads it only when it starts |
| A revoked manager kept receiving the Raft log | See below | |

## The revoked manager

The first fix reconnected to all peers after each revocation, on the assumption that the new handshake would fail. The test showed
the revoked manager still connected after 60 s. Every connection used the TLS authority `manager`, which is also the key of the client's
session cache, and a resumed session skips the trust manager. With a random authority per channel, the test passes.

The same log showed that Ratis waits 3 s for each of a peer's two channels to close. With two peers, that blocked the leader's control
lane, and so changes and repair, for 12 s. Each reconnection now has its own thread.

## Structure

Both paths of `ARCHITECTURE.md` match the code, and no module depends on a later one. A search for runs of six equal lines found
almost only constructors, option declarations and test fixtures. The real duplicates were shorter or differently named, and only reading found them.

| finding | change |
| --- | --- |
| Two token buckets, three caches of loaded JARs, two builders of JSON requests | `TokenBuckets`, `CodeResolver`, `ManagerConnections` |
| The two operator services depended on each other | `LeaderRequests` |
| Second jobs in `Connection`, `NodeMonitor`, `StatusViews` and `ManagerStateService` | `SilenceMonitor`, `AssignmentSender`, `ChangeViews`, `WorkerImages` |
| One command package for changes, state, history and nodes | A package each |

## Left as it is

- `Replica` has about 400 lines but one job. Splitting it would add an object, and so a cache miss, to each step.
- The codec and the write-ahead log are hand-written, and no library was measured against either. `TlsSocket` and the HTTP router have
  measurements, in `cycle-path-cpu.md` and `http-server.md`.
- Name lookups shared one thread with the certificate checks of handshakes. They have since got their own threads.

## Second review

Another model that wrote none of the code read every change to main source from `c0a8cd3` to `99f7bcc`, reread the warnings and caveats,
and ran the manual's commands from a fresh clone.

| defect | options | choice |
| --- | --- | --- |
| A large revert that dropped a table deleted it with no confirmation and no restore point. The earlier fix had covered only removed components | Ask for confirmation; save whenever the plan reports deleted state | Save. A revert is urgent, and the plan already has the rule |
| The breaker dispatcher sent *none*, as for a healthy grid, while its stage could not trip. The manual only warned that stages do not trip | Send *alarm*; add a command value | A new value, *unprotected*. *Alarm* means that a timer runs |
| A running Python client trusted a revoked gateway, and the last step of a rotation locked it out. The first review had left that as a caveat | Read the files at each connection; also close older connections | Both, one connection each half second. Otherwise a revoked gateway keeps its open connection |
| Growing the shared `StepContext` replaced its input views. A component that kept one between steps passed its rehearsal, and later read stale bytes on some workers | Invalidate views after each step; keep them | Keep them, which costs a step nothing |
| A worker accepted a relayed entry, which names its publisher, from any node. In a test, one worker cast all three votes | Sign entries; accept them only from gateways | Only from gateways, which are trusted with the inputs already |
| A node tried the abstract socket name of a remote address too, so any local user could block that peer. Found by reading | Fall back to TCP after a failure; check that the address is local | The check. A fallback would move local peers to TCP after ordinary restarts |
| A publisher that could not rewind was asked for a replay forever, because each request reset the timeout | | `ReplayerSelector` lets publishers take turns |
| A rewind from a lagging peer's large state opened it at a future tick, past the one it needed | | Only an up-to-date offer uses several sources |
| The first plan showed a margin of 0.0 ms before the change | | It says that no network runs |

The last three were found by reading or by use, and cost only time or clarity. Of the changed tests, none was loosened. `PacerTest` and
`FullCollectionPolicyTest` have new thresholds because their policies changed, and `SlowRecoveryTest` has a longer outage because outputs are kept longer.

Two suspicions were wrong. An archive's copy of a wrong snapshot could outvote correct replicas, but archives copy only for components with one replica.
A failed read of a live image would delete the checkpoint of the same tick, but such a read cannot fail.

No module depends on a later one, and the search for duplicates found none in the new main source. Tests had the in-process cluster and the browser launch twice;
they now share `InProcessCluster` and `scripts/render-page`. A test JAR would have served too, but the launcher's build compiles no tests.

Left as it is:

- `Replica`, `Subscription`, `Connection` and `StateRecovery` have 340 to 430 lines. `StateRecovery` is the first to split: it decides both which
  state to load and how long to wait for peers.
- `Replica.step` and `StepScheduler.runConsecutiveSteps` both run overdue steps in a row. They were written at the same time, and together can exceed
  a slice by 1.6 ms. Removing one needs a new measurement of recovery.
- Holding and relaying batches starts only at 32 subscribers on one machine, and admission does not count its delay.
- Snapshots that differ without a majority to settle it, and before any output differs, appear only in the leader's log, not in `status` or a metric.

## Third review

A model that wrote none of the rewrite read all main source of `stream`, `worker`, `manager`, `model` and `engine` at `ddb9462`, every page of `docs/`,
and the commands' safety options. It did not read the other modules. No part of the old data path remains in those five.

| defect | cause | change |
| --- | --- | --- |
| A used id with another removal reported the first removal's success, and removed nothing | The content hash omitted the base, which alone names removed entries | The hash covers the base |
| Two changes of one region could be prepared at once | A component named `group X` had the lock key of group X. A comment claimed that names have no spaces | Those keys start with a space, which no name can |

Each has a test that failed before. As in the first review, a search for equal lines found nothing of weight, and reading found these:

| finding | change |
| --- | --- |
| The analysis and the routes each had a pipeline rule, although the bound holds only if they agree | `Replication` |
| Three loops for block checksums, four digest comparisons, five spellings of a group's majority, two groupings of streams by route | One function each |
| Recovery and shadow runs each checked, finished and closed their downloads | `StateSink` |
| Second jobs in `NodeMonitor`, `PlanningService`, `ManagerOperatorService`, `ClusterState` and `ReplicaSet` | `FailureDetector`, `InspectionJob`, `ChangeRequests`, `AdministrationLog`, `Artifacts`, `ReplicaServices.create` |
| Cycles between the packages `state` and `cluster`, between `transfer` and `replica`, and through `ShadowCoordinator` | Removed |
| `isVotingAllowed` was never read | It is a reserved byte, because a stored format cannot lose a field |

### Size

`stream` and `worker` have about 11,200 lines, against 9,595 before the rewrite, so the aim of fewer lines is missed. Removing their duplicates saved
24. Some 900 lines are features that the old code lacked: shadow runs 440, step statistics 269, backups about 100, and the exchange of rehearsal
outputs 84. Without them, the two modules are still about 700 lines longer than before. No mechanism was found that could go without a loss of behaviour.

### Left as it is

No manager reads a worker's incarnation. Removing it also removed a random draw, and `DefectiveRolloutTest` then failed for a version whose state
diverges. The unchanged code fails in the same way with seeds 2, 4 and 6 of the first ten. In seed 2, two cycles are late two seconds after the revert, when replicas
replace their state. Apparently the next cut names one replica's state and the others discard theirs at once, which leaves no quorum. The field stays until that is fixed.

The rest come from reading, and none was reproduced. The first two, and the repeated quorum rule, were fixed in e231d38.

- With two hosts for three declared replicas, the analysis counts three and assumes pipelines. The routes count two, and every fragment waits for both
  copies. Across sites, the bound is then too low.
- A revert deletes state without asking, because it saves a restore point. Any four later changes that save one, such as the waves of a rollout in other
  regions, delete that point.
- Admission counts a growable table at its current size. All replicas grow alike, so they can exhaust their workers together.
- A state export comes from one replica, without a vote. Importing it makes all replicas agree on it.
- Repeating `set --id ID` after its change is applied fails as other content, because its edits are then empty.
- `Hosting` repeats the quorum rule of `Replication`, and `Interpreter` the topological order of `NetworkGraph`.
- `CheckpointArchive` assumes the default checkpoint interval, and five classes abbreviate lists in their own way.
- `ClusterState` has about 440 lines. Its remaining transitions all update the queue and the desired state together.
- `Layout`, `Observation`, `Hosting`, `Maintainer` and `Lane` keep their names, which `ARCHITECTURE.md` or their comments define.
