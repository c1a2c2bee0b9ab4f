# Recovering lost replicas with little spare CPU time

## Problem

On two cores, `multiple-faults` did not recover after two of six workers were killed, which takes both replicas of about one component in fifteen.
Workers rewound 1,939 times, some to the same tick repeatedly. The guess was that replayed outputs expired before a slow consumer had read them.
`SlowRecoveryTest` confirmed that, but it was only the first of several causes.

## Runs

The scenario was cut to its first fault, with 50 s of load in the first run and 55 s in the others. Each row has the fixes above it and is one run, on a machine
whose speed drifts. All commands that arrived were right, and **none of these runs recovered before its load ended**.

| fixes | rewinds | missed cycles | what the run showed |
| --- | --- | --- | --- |
| Replayed outputs stay until a cut passes them; a subscriber keeps asking the same replica | 743 | 244,246 of 400,000 | Built without the AOT cache, so the restarts took 22 and 32 s. Repair moved hundreds of replicas away and back |
| A second subscriber waits for the replica that is replaying; stalled streams renew once a second | 649 | 304,884 of 440,000 | Rewinds trickled for 40 s, one stage of a region after another. Repair still ran |
| Outputs are kept 12 s, and pinned while two subscribers are down; a replica waits for a peer that has its inputs; repair of a correlated failure waits 30 s | 255 | 326,282 of 440,000 | Several regions delivered nothing for 45 s or more, and then caught up within 4 s. A 256 MiB load from the worker's own disk took 45 s |
| Stored snapshots load before copies of running replicas, and without a transfer window from the own disk | 114 | 330,504 of 440,000 | Most regions advanced in lockstep, slower than real time. Another program took up to 65% of a core after the load |

The last run led to three more changes, which were not measured one by one:

- A replica without a state lets a lagging peer catch up alone. The restarted workers had copied every stalled state, and shared their time equally between those copies and the replicas that only they had.
- Short overdue steps run up to 16 in a row.
- `CatchUpLimiter` applies only while three quarters of a worker's replicas are live.

Two runs with those changes say nothing about them. The unchanged scenario was overloaded before its first fault, with the rig at three times its usual CPU time
and one gateway unresponsive; the cause is unknown, and the run was stopped after 240 s. The shortened one shared the machine with a build.

The wait for a reachable but silent publisher first took 3 s at each stage of a replay, which failed `GatewayRecoveryTest` for a wiped worker. It now applies
only in the first 1.6 s of that silence.

The wait for a lagging peer deadlocked until its 60 s timeout in simulator seeds 6254 and 11998: the waiting replica held its worker's shared subscription at an
expired tick, which blocked another reader on which the peer depended. A replica now waits only while no reader of its inputs requires a tick after their first gap.

## Where the time goes

A stalled cluster is no cheaper than a healthy one. In the second run, the event loops of the gateways, the four surviving workers and the rig used 113% of
a core, and the two restarted workers got about 35% together, over a third of it for their compilers. Each second of a stall adds a second to replay.

## Options

| option | outcome |
| --- | --- |
| A longer timeout for replayed outputs | Rejected: some consumer is always slower. A cut proves that all have passed |
| Always keep outputs back to the cut | Rejected: while managers are down, every ring would double on the cycle path |
| Keep them for one snapshot interval, and longer only after a multiple fault | Chosen. Rings have 256 slots instead of 128, which is 19 KiB more per replica |
| Pin when one subscriber is down | Rejected: a single fault would make every worker allocate, and its peer has the state anyway |

## A total outage with an old disk

One region had waited for the managers after such an outage (promise-check-after-fixes.md, finding 5). The guess was a group in doubt. `OutageWithoutManagersTest`
cuts the power around the commit of a random change, and found two other causes:

| seeds | cause | fix |
| --- | --- | --- |
| 2 of 30 | A component without a snapshot may start from its initial state only if no cut includes it, and only a poll said so | The stored assignment lists such components |
| 4 of 100 | The old disk had a snapshot from before the cut. Its replica asked for a replay, and healthy producers, not knowing the cut, rewound to ticks that the gateways had retired | A publisher refuses such a replay and names the cut |

One of those four also asked the outdated worker for a replay, so the wait for a silent replay went from 5 to 3 s. Storing the cuts on each worker was rejected,
because gateways can learn a cut first. The original run's logs were not examined, so its cause is inferred from the matching conditions.

## Pinned outputs outgrew the heap

After a 4 s total outage on 8 cores, cycles should be on time within 10 s of the last process being ready. Four runs took 9.6, 11.2, 31.7 and 25.6 s. They had caught up within about 5 s,
and then single ticks were late. The first guess was a neighbour on the same disk, and one stall did hit two clusters in the same second. But the fourth run had no other cluster beside it, and
its workers paused for 100 to 140 ms several times each: collections promoted the pinned rings into pages that had never been touched.

With an initial heap of 512 MiB, the longest pause was 47 ms. That run still had one late tick after 22 s, beside another cluster. Workers now start with that size, unless they outnumber the cores.
It adds 320 MiB of resident memory to each. Keeping the rings off the heap was not tried.

Three runs alone with that heap had their last late cycle after 2.4, 27.7 and 24.7 s, so blaming the neighbour for the late tick was wrong. The third was on time after 5 s, except for one tick of 135 ms
in all regions. An untested guess is that deleting the superseded 256 MiB snapshots stalls the gateways' fsyncs on the shared disk.

## The whole scenario on two cores

At `5f94840`, cycles were on time again after each of the first three faults, but not by the end of the load after the total outage; 677,436 were missed. At `491a2f4`, 476,167 were missed, and
two changes ended after the load. In `single-faults`, a worker that resumed from a pause cost 12,306 cycles. resuming-worker.md has its causes.
