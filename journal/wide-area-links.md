# DNS outages, dropped connections and slow links

## Problem

Every test had run on loopback. With one network namespace per node, a DNS server that can fall silent, a packet filter and a rate limit, four kinds of fault appeared: bugs 292 to 295.
The table has one run of each check after the fixes, on a busy shared machine. Before them, the first five failed.

| check | result |
| --- | --- |
| DNS is silent, and each worker's link fails for 4 s (292) | 0 of 101 cycles missed; before, all |
| A firewall drops the managers' established connections (293) | A write succeeds after 7 s; before, never. If only idle connections are dropped and the leader is then killed, 2 s |
| Three uploads of 15 MiB, followers at 10 Mbit/s (294) | No election |
| `apply` of a 4 MiB JAR, operator at 5 Mbit/s (295) | 12 s, of which the link needs 7 |
| The same JAR to a worker at 2 Mbit/s (295) | 21 s and 4.3 MiB received; the link needs 17 s |
| `apply` of a 1 MiB JAR, operator at 300 kbit/s | 34 s, of which the link needs 28 |
| A move of 2 MiB of state to a worker at 500 kbit/s | 58 s and 3.3 MiB received, because it tries both sources; the link needs 34 s. Before, it had not ended after 110 s and 6.4 MiB |
| DNS is silent, and the leader is cut off for 10 s | A write after 3.5 s; the old leader is back 0.9 s after the link; no reverse query |

## DNS

| option | result |
| --- | --- |
| Cache the address in each dialer | Leaves out Ratis, the JDK's HTTPS server, and every peer that a node first needs during the outage, as in a repair |
| `networkaddress.cache.stale.ttl` | Not tried: one caller still blocks for each refresh, and reverse lookups remain |
| One `AddressCache`, which is also the JVM's resolver | Chosen |

A lookup of a known name waits 100 ms for DNS, and then takes the last address, so a changed address still takes effect. Each process resolves all its peers at the start. The resolver refuses
reverse lookups, because the JDK's HTTPS server makes one for each connection. It is a service of the `node` module, so a program that embeds the substation client keeps its own resolver, and gets only
the transport's cache. The Python client has the same fallback. A node also keeps the addresses on its disk, because a blackout stops DNS servers too.

## Connections that die silently

Ratis builds its gRPC channels itself, and offers no keepalive.

| option | result |
| --- | --- |
| gRPC's global configurator | It is given the inner builder, which has no keepalive |
| Keepalive on the server, and tell the peer to reconnect | The server cannot tell a timeout from the close that a reconnection causes, so the two would loop |
| Reset a peer that answers no request | It cannot tell a dead connection from a large entry on a slow link, and finds an idle one only in the next election |
| Carry Raft over the node transport | The cleanest, but it replaces the appender and all three interceptors |
| Netty's `ChannelInitializerExtension`, which sets `TCP_USER_TIMEOUT` and keepalive on every socket of Ratis | Chosen. The kernel measures progress, and answers for a paused process |

The last four were judged from Ratis's source, and only the chosen one was built. Both ends of a node connection now probe too, after 15 s without data.

## Heartbeats behind entries

Ratis has a second connection for heartbeats, but one thread sends on both, and it sleeps while the stream of entries is full. After 3 s it also sends the entries again.
`WindowedLogAppender` sends no entries while 24 KiB are unanswered, and never repeats them on a live connection. Small entries still overlap, which a limit of one outstanding request would have ended.
This alone passed the upload check, with the JAR still in the log. Large plans need it even now that [JARs are files](jar-files.md). A repeated proposal is ignored while its first copy is pending.

## Timeouts by progress

A requester sees only whole messages, so it cannot tell a lost request from a reply that needs seconds. The transport can. `getBulkProgress` changes while a bulk frame has been arriving for over 50 ms,
or while the kernel's send queue drains. `StallTimer` does not run meanwhile. `ChunkPuller` holds the window, the order and that timer for states and JARs. The Raft image, history pages, relayed state and
`replay` have one request outstanding, and use only the timer.

The first idea counted every received byte as progress. The answers to `KeepOpen`, five a second, would then have hidden a lost request for good. They also repeated the list of all images, which
alone can fill a slow link, so they are empty now unless they carry new digests. Slow traffic of another transfer can still hide a lost request, for at most two minutes.

An HTTP client sees nothing while its upload is in socket buffers, or while the leader waits for followers. Longer timeouts would have delayed leaving a paused leader. So a request that has been silent for
half its timeout asks the leader for its progress on a second connection. Leaving a paused leader takes 1.5 s instead of 1 s. The server closes a connection after 60 s without progress, instead of 120 s in all.

Still fixed in time: a node whose answers to polls take over 0.9 s counts as down, also while a large assignment crosses a slow link; an import must be copied at 16 KiB/s; a Raft snapshot needs about 170 kbit/s.
