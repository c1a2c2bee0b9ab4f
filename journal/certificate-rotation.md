# Certificate rotation, revocation and client limits

## Problem

The first transport read its credential once and checked a peer only during the handshake. Connections last for months, so a
revoked or expired peer stayed connected, and a new certificate needed a restart. Reading the code also showed that one
substation could send unlimited 2 MiB frames, each decoded on a gateway's event loop. The choices rest on
reasoning and on functional tests.

## Rotation

| option | verdict |
| --- | --- |
| Rebuild each TLS context | There are three stacks: Netty, the JDK's HTTPS server and Ratis's gRPC. Each would need its own reload. |
| One key manager that returns the newest key | Chosen. All three accept a key manager. The alias is the serial number, so a handshake never mixes two pairs. |

Open connections still carry the old certificate. Left alone, all would close together when it is revoked. So a process closes
about a sixtieth of its own per sweep after a rotation. Opening the replacement first would lose no message at all, but needs two
live connections per peer; every message already has a second path. A component with one replica does not, and waits for the
reconnection and gap repair.

The key and certificate are two files, so a reload can see one new and one old. A trial signature detects that.

## Revocation

| option | verdict |
| --- | --- |
| Replicate the list through the manager log | No copying, but it fails with the managers down, does not reach clients, and an empty disk forgets it. |
| Short-lived certificates | Needs the authority's key online, and its outage would stop the grid. |
| A signed X.509 list in a file | Chosen. It needs no running service. The operator must copy it to each machine. |

A trust manager alone is not enough: open connections and resumed sessions bypass it. The transport rechecks at each sweep, the
HTTP server at each request, and a gRPC interceptor at each inbound Raft message. Outbound Raft connections are replaced after each
revocation; design-review.md has the failed first attempt.

## Client limits

| option | verdict |
| --- | --- |
| Stop reading the socket | The client gets no cause, only late cycles. |
| Charge the measured handling time | On a busy machine, a preempted thread would charge an innocent substation. |
| A token bucket per identity for connections, frames and bytes | Chosen. Reconnecting does not refill it. |

Bytes are a poor measure of decoding cost: a list of empty strings allocates one object per byte. Sensor inputs decode as a single
array, so only they may exceed 4,096 bytes, and the tag is checked before decoding.

## What the first load test found

`scripts/load-test`, with 12 nodes and 60 substations on 2 cores.

No cycle was missed while connections were replaced, but revoking the old certificates left the managers without a lasting leader. Only the transport
replaced its connections. Ratis kept its own, and the interceptor then refused each message on them. A manager now reconnects to its
peers when its certificate changes. The functional tests had rotated a node port and the HTTP port, but never a Raft group.

In the same run, a flooding substation cost nothing for 12 s. Then both cores saturated, and nearly every cycle of the other substations
was late or refused until 10 s after the flood. The flooding process shared those cores, and CPU time was not recorded per process, so
the cause is not proven. One cost was the gateway's own doing: it closed a rejected connection at once, which invited the next TLS handshake.
It now leaves the connection unread for up to a second. There was also one unexplained stall of 247 ms, 17 s after the last reconnection
of the rotation, which cost 330 cycles.

With that delay, a second run missed no cycle during its 20 s of flood, and the flooding process used under a tenth of a core.

## At 400 substations

One run each, with all 12 nodes and the rig on one machine.

| operation | missed on an oversubscribed machine | missed with 7 cores |
| --- | --- | --- |
| `flood` | 0 of 179,151 | not run |
| `poll` | 0 of 214,400, with a worst latency of 99.6 ms | not run |
| `replay` | 0 of 41,200 | not run |
| `restart` | 5,318 of 795,200 | 0 |
| `rotate` | 428 of 601,200 | no result yet |
| `replace` | 8,010 of 456,800 | no result yet |
