# One stream abstraction between gateways and workers

## Problem

Four kinds of traffic cross processes in a cycle: sealed inputs to workers, outputs between workers, commands to gateways,
and delayed inputs to gateways. Each needs batching, duplicate removal, repair of gaps, resubscription after a restart and
comparison of copies. Larkmoor's network at two replicas sends about 11,000 such messages per tick (2,800 edges, four copies
each), so none of them may allocate.

## Options

| option | outcome |
| --- | --- |
| A protocol per kind of traffic | Rejected: four copies of the same retry logic |
| The sender pushes by its plan, with a queue per peer and acknowledgements | Rejected: a dead peer needs a bounded queue and then a second, pull-based path anyway |
| The subscriber names a tick; the publisher keeps only a cursor into its retained entries | Chosen |

With cursors, a slow peer costs one `long` per stream, and live delivery, catch-up and retransmission are one code path.
There are no acknowledgements: every stream has an entry for every tick, so the next entry reveals a loss, and 200 ms of
silence reveals a lost subscription.

## End markers were not needed

The starting design ends each removed edge with a retained marker. Every entry already carries its epoch and that epoch's
activation tick, and a replica subscribes to its next revision's inputs from Prepare on. The first entry of the new epoch on
any stream therefore tells the whole worker where every old revision ends. Dropping markers removed a retention problem: a
marker would have had to outlive its producer.

## Retained entries

An array per payload would keep about 100,000 small objects alive for six seconds on each worker (800 replicas, 120 ticks),
and every young collection would copy them. `StreamBuffer` holds two primitive rings per stream instead. A fixed stride per
entry was simpler, but one 1 MiB payload would have multiplied by the ring's length.

## A local copy needs no vote

Voting on every edge would cost a network hop per stage even when a whole region runs on the same three workers. A machine
that goes wrong can only spoil its own replicas by trusting itself, and those are outvoted at the first edge that leaves it,
at the latest at the gateway. Remote copies are still compared, so the faulty stage is found.

## Replay requests must be fresh

A request to replay stalls a healthy producer. A worker behind a 2 Mbit/s link sees its inputs expire and its peers time
out, which looks exactly like the loss of all other replicas. The request therefore carries the newest tick that its sender has
seen, and a publisher ignores it if that is more than six ticks old. This came from reading the design against the
`slow_link` fault, before any run.

That guard was not enough. In one of three runs of `degraded-nodes`, a gateway came back from a slow link with fresh connections to the
workers but not yet to its peers, which had the results that it lacked. Its requests rewound 30 or more replicas and cost 164 cycles.
Silence is no longer evidence: a gateway asks for a replay only after a peer has answered without the result, and a worker
waits 5 s for silent peers.
