# Adding and replacing nodes

## Problem

Every process read the cluster file once. A new worker, or a replacement machine at another address, needed a restart of every
other node. The choices below rest on reading Ratis 3.2.2's source and on functional tests.

## Where membership lives

| option | verdict |
| --- | --- |
| In the managers' log, sent with assignments | No copying, but a manager cannot be replaced while the log has no majority, which is when it is needed. Substation clients get no assignments. |
| A signed file that nodes gossip | No copying. But a node would have to accept a TLS peer that it does not know yet, and `/etc/bumpless` is read-only for it. Not built. |
| Revisions of the cluster file, reread every second | Chosen. It works like the revocation list, and needs no running service. The operator must copy one file. |

Copying is not atomic across machines, which gave three hazards:

| hazard | guard |
| --- | --- |
| The leader moves a component to a new worker that a consumer cannot dial yet, and stops the old replica | Nodes report their revision. A node without work gets none until all running nodes know it. |
| A manager with the old file becomes leader and takes the new worker for lost | A leader whose file lacks a node in use starts nothing. |
| A peer has the new address but not the new revocation list. The old and the new manager could then each win one term with one other vote | The revoked serial numbers are in the cluster file itself. |

## The address of a Raft peer

| option | verdict |
| --- | --- |
| `setConfiguration` with the same peer id | Does not work: Ratis's `PeerProxyMap` keeps the first address that it gets for an id. |
| Remove the peer and add one with a new id | Needs a majority, and a second recovery path beside the one for an empty disk. |
| Restart Ratis inside each manager | Costs an election, and replays entries into a live state machine. |
| A gRPC name resolver that reads the cluster file | Chosen. Ratis sees names only, and a replaced manager is just one with an empty disk. |

## Gateways

A group's members are fixed for its life, since each tick is a Paxos instance over those three names. So an added gateway serves
new groups only, while a replacement keeps the name and recovers like any restarted voter.

## On real processes

`scripts/load-test replace`, with 12 nodes and 60 substations on 2 cores and without the start-up cache: the history verified, also after
a peer of each replacement had stopped. 198 cycles were missed, in the three seconds in which a new worker or gateway process started.
My guess is the CPU time of those starts. The test then waited in vain for repair to use the added worker, a wrong expectation: at a low
load, placement keeps a region on the workers that it has. It now drains workers until the added one is needed.

## The duration of the replacement load test

`scripts/load-test replace` once exceeded 400 s, and a hang was suspected. A run with each step timed, at 400 substations and six workers on two shared cores,
took 241 s and missed no cycle: 70 s to start, 93 s for the operation, and 24 s to verify. No wait for the cluster during the operation took over 2.5 s.
The long run was not reproduced. Its commands, which run at nice 19, had no timeout, and now have one of 120 s.
