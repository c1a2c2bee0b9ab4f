# How certificates are renewed

## Problem

Every certificate of a cluster expired on the same day, a year after its creation. Before that day, an administrator had to rotate 600 credentials and copy each to its machine.

## Options

These were compared on paper. Only the last was built.

| option | consequence |
| --- | --- |
| Certificates that last ten years, or new dates for the same key | A key in an old backup or on a discarded disk stays usable, because any peer sees the new certificate. It removes the expiry, and renews nothing |
| An intermediate authority on each manager | The first plan, and it needs no other machine. But replacing a dead manager must revoke its authority, which ends every certificate that it has issued, on all nodes at once. Released clients accept only certificates that the authority has signed directly. A stolen manager could issue any name |
| The authority's key on the managers | The same theft gives an administrator's certificate, and only a stop of the cluster can undo it |
| Nodes request, and the administrator's machine signs from a timer (chosen) | No verifier changes, and the managers are only relays. It depends on that machine, for once in 73 days |

## Details

- **Requests are not stored.** A node repeats its request every 10 s to every manager, so renewal needs no leader and no log entry. The new key is in memory until its certificate arrives.
- **One node at a time.** A process closes its old connections before it has new ones, so two replicas that did that together could delay a cycle. Serial numbers spread the due dates over a fifth of the lifetime, and the command waits a minute between nodes.
- **The key goes to the credential directory,** not the data directory, because a node must be able to return with an empty disk. The playbook copies the issued files again at every run, so the renewal has a file of its own.
- **`revoke --keep-current`** would have revoked the certificate that a node uses, since the administrator's copy is its predecessor. It now refuses until the credential is rotated.

## Open

Substation clients and people do not renew. The Python client cannot create a key with the standard library alone. The command only warns of those, 30 days ahead. Nothing was measured on many machines.
