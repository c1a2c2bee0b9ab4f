# A connection for each substation

In the field, each substation has its own connections. The rig first gave each a whole client, with three threads. Both runs below had
100 substations, 2 workers and a swap of 50 components, on 2 cores.

| clients | missed of 12,000 | p50 |
| --- | --- | --- |
| Own threads | 8,335; the rig itself reported some cycles 1.4 s late | 176 ms |
| 100 clients share their threads and credential, but no connection (chosen) | 0 | 17.5 ms |

The nodes' cycle path also became cheaper between the two runs, and the first may have shared the machine with other work. So the
difference is an upper bound on the gain from sharing threads.

One suspected cause of the collapse remains in the client: its first late cycle makes it open bulk connections to query results,
so many clients begin TLS handshakes just when the gateways are behind. That was read from the code and not measured.
