# How nodes learn of added, replaced and removed nodes

## Problem

After `node add`, `node replace` or `credential revoke`, an administrator had to copy a file to every machine. With 600 machines, one dies every few days, and a revoked certificate worked wherever the copy was missing.

## Options

| option | consequence |
| --- | --- |
| Entries in the managers' log | The first plan. But replacing a manager is needed most when there is no leader, and a node needs the addresses before it can read any log. So a file would remain beside the log |
| The leader pushes unsigned files | No leader, no update. A stolen manager key could set the revision to its maximum for good |
| Signed files that any process passes on (chosen) | The authority's machine is the only writer, so the highest revision wins without consensus. It is not in the audit history |

The revocation list was signed already. The cluster file gained a last line with a signature, which earlier releases ignore. A file without one still works on its own machine.

A node compares versions only when a manager's message arrives, at most once a second, so its few bytes share the packet of its answer. A timer towards all managers would
have opened two more connections per node. A client gets a cluster file only if a gateway has changed, and compressed, because a substation's link may be slow.

Taking a peer's file whole would undo addresses that an administrator has edited for one machine, so only the entries with a higher revision are taken.

## What failed

The first `node remove` stopped all later changes. The drained worker had no replica and was safe to stop, but it still held the second copy of a single replica's snapshots, because no other worker could.
The leader then saw a node in use that its file lacked, took its file for outdated, and waited. Listing the removed names was not enough either: repair needs the zone of a host that it replaces, and crashed without it.
The file now keeps the entries of removed nodes, and the leader treats them as lost.

A model that replaced every machine of a loaded cluster missed no cycle, but found two losses. Removing gateways one by one deleted the history of removed groups, because only running groups moved (bug 551); `EndedGroupPlanner` now moves
those too, and a drained gateway counts them as its work. And a client that restarted after all three of its gateways were replaced knew no address, because it kept the newer file only in memory (bug 552).

The first `EndedGroupPlanner` could still lose such a history (bug 651). A group that was removed while it had two members kept two hosts, and a lost host was dropped as soon as a spare was named. So a pause of 11 s and
one lost disk cost 137 delivered ticks. It now fills up to three hosts, and keeps a lost one until the others have copied. Keeping it for good was rejected: a copy waits for every host to deny the ticks that have expired, so it would never end.

## The Python client (bug 641)

It knew only the gateways of its constructor, and missed every cycle once its group had moved to others. The obstacle was that Python's standard library verifies a signature only within a TLS handshake.

| option | consequence |
| --- | --- |
| Trust the gateway that sends the file | One stolen gateway key could remove the other gateways, or revoke them, at every client |
| Depend on `cryptography`, or run `openssl` | The client would no longer run wherever Python does |
| Verify ECDSA in Python (chosen) | About 40 lines. It handles no secret, so its timing does not matter, and it runs in a thread |

The constructor takes addresses and no file, so the client cannot tell which revision they are from, or whether an administrator has edited them. It therefore keeps a given address beside the signed one, and tries both.
That is safe because TLS authenticates the gateway.

## Open

- `safe-to-stop` does not know which gateways a client reaches. A client that is offline while all its gateways are replaced needs new addresses.
- Two copies of the authority's directory can each sign another file with the same revision. Nothing detects that.
- Nothing was measured on many machines.
