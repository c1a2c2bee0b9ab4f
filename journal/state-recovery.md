# Recovering a replica's state and inputs

## Problem

A replica that starts from a snapshot needs its inputs since that snapshot. After the loss of all its replicas, the snapshot
is as old as the last cut: 10 s for small states, minutes for 2 GiB.

## Where the old inputs come from

| option | cost | outcome |
| --- | --- | --- |
| Producers keep all outputs since the cut | About 1.7 MB/s per worker at Larkmoor's load (800 replicas, 20 Hz, 104 bytes), without a bound while managers are down | Rejected; it also fails when the producer restarts |
| Recompute in temporary instances, as in the starting design | A second kind of replica with its own streams, and a second copy of each state | Rejected |
| One replica of the producer rewinds to its own snapshot | That replica is late until it has caught up | Chosen |

Rewinding is safe because steps are deterministic. It is acceptable because it happens only when the region is already stalled.
It reuses the code that seeds a replica: the only difference is an upper bound on the snapshot's tick.

## Retention by age, not by count

A rewound producer computes thousands of ticks a second. With a ring of the last 128 ticks, it would overwrite the replayed
outputs before its consumer had subscribed again, and be asked to rewind for ever. Leases that pin the ring were the first idea.
Keeping each output for six seconds after it was *computed* needs no protocol, and is the same thing in steady state.
That failed for slow consumers; see recovery-under-load.md.

## The tick of a snapshot

A fuzzy copy with a redo log yields the state at the tick when the copy *ends*. Replicas would have to agree on that tick to
form a cut. Keeping overwritten values instead yields the tick when the copy *starts*, so replicas need only the same interval.
The image is then plain state, and one format serves transfers and files. The price is that the destination of a move
replays the ticks that passed during the transfer; it does so at a lower priority than live steps.

## A move does not wait for the disk

The new hosts of a moved component have no snapshot of the last cut. Writing one before the change completes would not help:
it is newer than the cut, and consumers that restart from the cut need the outputs in between. The old hosts therefore keep
their files, as archives, until the next cut.

## One transfer path

Small states could have travelled inside the offer, saving a round trip for each of a restarted worker's 800 replicas.
They use the chunked transfer instead, 32 at a time, and a worker reads its own disk by sending the same requests to itself.
