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
