# The cost of frames and packets

## Subscriptions that span groups

In a connected grid of 2,000 substations, one fragment subscribes to the sealed inputs of many groups. Each group's release made the gateway copy that list up to the first missing value, and every value looked at
all epochs since the cut. During a swap, that took 59 to 80% of a gateway's loop.

| option | outcome |
| --- | --- |
| One subscription per group | Not built: a hundred times the frames, windows and renewals |
| Count the values that have arrived, remember where each was, and keep finished epochs apart | Chosen. `PublicationCostTest` counts the calls: linear in the groups, and independent of the epochs |

A subscription of a prepared revision was the worst case, because it searched all streams for the newest tick at every release. It now continues at the stream that lagged last.

Swapping one conditioner of that grid on ten cores, single runs of 1,000,000 cycles: the release missed 796,000 with 51 s of gateway CPU time, at 2.4% steal. Afterwards it missed 212,000 with 30 s at 0.2% steal,
and 550,000 with 41 s at 9.3%. That build had other changes too, and the workers still stopped for rehearsals.

## Revisions that keep their streams

Every change gave each group in its scope a new subscription to each of its workers, and a new publication. With 20 connected groups on 420 workers, that is about 1,260 requests, as many answers, and as many cancellations
per change, where a tick has 1,260 frames. Consecutive revisions with equal lists of streams now share both, so a swap sends none of those; `DeliveryTest` checks that. The check of a command's history still restarts at each epoch.

A frame of commands also made the gateway visit every substation of the group, which is quadratic for a large group on many workers. It now visits those of its subscription.

## Where the time of frames goes

`perf` on 2,000 substations in 100 regions, as shares of the event loop:

| | gateway | worker |
| --- | --- | --- |
| Assembling and queueing frames | 5% | 2% |
| Receiving, storing and voting | 7% | 2% |
| Building and logging outputs | | 3% |
| TLS | 7% | 4% |
| Kernel and native code | 18% | 11% |

The guess had been that copies matter. No copy took more than 1.5%, and no entry allocates. So frames did **not** get fixed slots, which would also need a maximum size for every value. A list that equals a publication's
is now sent without a copy, and adjacent slots are copied together; that was too small to measure. Packets cost more than all of it.

## Fewer packets

| change | gain |
| --- | --- |
| Both directions of two nodes share one connection, so that acknowledgements and receipts travel with messages | On 24 workers and three sites, segments without data fell from 45 to 29% of a worker's, and from 42 to 28% of a gateway's. The runs differed in their faults |
| A busy worker sends each peer one batch per 2% of the deadline | On 2,000 substations, a tick's segments from all workers fell from about 700 to 275. See below |
| Periodic renewals carry the new window | A third of the renewals at 20 Hz, calculated |

Coalescing alone, on ten cores, in alternating runs of 15 s with at most 2.6% steal:

| | workers' CPU, s | gateways' CPU, s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| A batch after each slice | 38.6, 38.0 | 20.3, 20.1 | 26.0, 24.6 | 50.0, 34.9 |
| Coalesced | 33.8, 34.1 | 17.1, 17.4 | 22.1, 22.4 | 32.5, 30.2 |

The median had been expected to rise by a millisecond. It fell, probably because a tick's work ends sooner.

**Coalescing and the bound.** Longer slices had been [rejected](fragment-cost.md) because they loosen the response time bound. The analysis assumes that a tick may wait for its inputs until `input_wait_ms`, so a
delay that ends before then changes no bound. A batch waits only that early, or once its deadline has passed, and never for a step that is longer than the interval.

## Sealed inputs from two gateways: removed

Every majority that seals a tick includes one of any two members, so a worker could leave out its slowest gateway, and ask it only when a frame is overdue. "Take sealed inputs from two of three gateways" built that,
and "Take sealed inputs from all gateways again" removed it. Simulated, by seed:

| | all three | two | a gateway's batches; control messages, per second |
| --- | --- | --- | --- |
| 60 workers, twice the stalls: missed of 88,000 | 97, 23, 3 | 82, 23, 3 | 318 to 222; 11 to 12 |
| 480 workers, 1.5 times the stalls, 40 µs per message: missed of 80,000 | 3,338, 212 | 15,079, 386 | 5,495 to 4,563; 124 to 382 |

It lost where it was meant to help. The cause was not isolated. Probably the argument fails for gateways with queues, which publish long after they have voted, and each overdue frame then added requests to
those queues. The placement of that run doubled the gateways' load and was corrected later, so it is worth another try.
