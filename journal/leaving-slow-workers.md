# Leaving slow workers

**Problem.** At [full size](full-size-starting-point.md), one worker with 54% steal time was last in a third of the ticks while 60 workers were idle. [Hedging](hedged-frames.md) masks one slow replica
of a fragment, but a cycle is late when two stall together, and the slowest tenth of the machines has a third of all stalls. A machine's steal time predicts the next 10 s well (correlation 0.85) and the next minute partly (0.55).

## Decisions

**Replace a whole worker by an idle one.** The spare takes the replica indexes and planned finishes, so fragments, pipelines and bounds stay as they are, and the work is the same in one connected graph as in twenty regions.
Placing the components again would have changed the schedule under every operator's change. A relocation only adds hosts, and ends as a repair does.

**Rank by delay, not by the slow flag.** The flag of [tracing](tracing.md#lateness-without-inheritance) is a coin toss at 25 to 30% stalled time, and it is raised by one pause.
The mean wake-up delay is the one measure that busy and idle workers share. Its standard error comes from the differences between the ten seconds of the window, so a single pause or a burst
on a shared host proves nothing, and no timer is needed for that.

**Compare with the median busy worker, and with the spare.** The spare alone is not enough: if load itself delayed wake-ups, every busy worker would look worse than every idle one, for ever.
Where only some replicas slow their worker, the time for which they must stay doubles with each move.

**Keep a quorum for the pending checkpoint.** A new host lacks the snapshots since the last cut. In one connected graph with a large state, a cut takes a minute, and at 0.7 relocations a second some host list
would nearly always have lost two of its three replicas by then. So a worker is left only if its peers have its snapshots. This was found by calculation.

**Prefer fast workers by renaming.** Placement breaks ties in the order of the workers. Exchanging idle, unpinned workers with the same zone and memory in that order changes only names, so `plan` gives the same verdict offline.

**A freeze stops relocations unless cycles are late.** An operator who freezes wants nothing optional to happen, but a freeze for a storm must not cost deadlines.

**Relocations have their own audit record.** At full size they would displace 10,000 actions of administrators within four hours.

## Results

In the simulator: `--latency --stall-scale 1.5 --step-time-factor 0.6 --message-cpu-us 60 --warm-up-seconds 30 --seconds 90 --seeds 1,2,3,4`, on 60 workers and 9 gateways. Gateways stall too. Latencies are means over the seeds.

| network, 40 substations | relocation | missed of 72,000, by seed | p50, p99, p99.9, ms | relocations a run |
| --- | --- | --- | --- | --- |
| Two regions | Off | 254, 34, 37, 12 | 38.0, 74.1, 98.1 | |
| | On | 0, 0, 0, 2 | 33.2, 56.2, 76.7 | 20 |
| Connected | Off | 237, 66, 45, 46 | 41.0, 76.8, 100.3 | |
| | On | 0, 0, 0, 0 | 34.7, 56.2, 70.9 | 24 |
