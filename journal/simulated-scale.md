# Does a node's load stay flat up to 1,000 machines?

`scripts/simulate --machines 30 150 600 1000` runs the production roles with one region (20 substations, 121 components, 3 replicas,
automatic placement) and 3 gateways per 30 machines. It swaps 50 components, swaps them back while one of their workers dies for good,
and checks every command against the interpreter. Messages are those sent plus those received in 2 s of steady load.

| machines | cycles, none missed | gateway messages/s, mean / max | worker messages/s, mean / max | leader messages/s | most peers, gateway / worker | submission to activation | with the dead worker |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 | 6,118 | 348 / 361 | 37 / 213 | 324 | 7 / 6 | 349 ms | 1,249 ms |
| 150 | 30,543 | 405 / 431 | 42 / 273 | 1,764 | 10 / 9 | 349 ms | 1,249 ms |
| 600 | 121,412 | 408 / 431 | 41 / 274 | 7,164 | 10 / 9 | 349 ms | 1,199 ms |
| 1,000 | 201,663 | 409 / 433 | 41 / 274 | 11,964 | 10 / 9 | 349 ms | 1,249 ms |

Gateways, workers and activation are flat. The 30-machine cluster has one region, and so no delayed input from another. Only the manager
leader grows, by 12 messages a second per machine, because it polls every node.

Times are virtual: a hop takes 0.1 to 0.4 ms and computation takes none. They count protocol rounds, and say nothing about planning time
or stragglers. The probes are cheap, so placement leaves most workers idle, which is why the mean is far below the maximum.
