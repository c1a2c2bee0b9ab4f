# Hedged frames

## Problem

A fragment took only its own pipeline's frames, so a pipeline was as slow as its slowest worker, and a command needs two pipelines. On 495 machines that stall now and then,
20% of Larkmoor's cycles were missed, and 84% as one connected graph, while the workers were idle for most of the time. Sealed inputs, commands and delayed inputs already came from
all their publishers, so only frames between workers waited for one machine.

## Method

`scripts/simulate --latency` was written first. For 40 substations on 60 workers and three sites it gave 0.14 and 0.21% missed and a p99.9 of 111 ms, where real processes under the
same stalls had 0.17% and 107 ms. Simulated figures below are from it, with steps at 40% of `wcet_us` and 20 µs per message unless stated.

## Options

| option | rule |
| --- | --- |
| Never | The release: ask the other pipelines after 200 to 400 ms of silence |
| Always | Every frame goes to every pipeline |
| Fixed tolerance | Ask when a frame is 5 or 15 ms later in its tick than the earliest recent one, until the next timeout check |
| **On lag** | Ask when a frame is later than 95% of the recent ones. Keep asking for 5 s after the others have been faster by 2 ms |

"Hedge frames when the own pipeline lags" has all but the fixed tolerance, behind a property. "Keep only hedging on lag, and back off under overload" removes the others.

Simulated, with leaderless sealing; all gateways and workers stall. Cells are seeds 1, 2 and 3, of 88,000 cycles each.

| 40 substations | option | missed | p99.9, ms | batches a second per worker |
| --- | --- | --- | --- | --- |
| Two regions | Never | 63, 28, 24 | 98, 81, 79 | 89 |
| | Always | 0, 0, 0 | 78, 58, 58 | 161 |
| | On lag | 0, 0, 0 | 78, 59, 58 | 144 |
| Connected | Never | 536, 250, 152 | 124, 113, 113 | 117 |
| | Always | 3, 0, 0 | 80, 65, 68 | 221 |
| | On lag | 3, 0, 0 | 80, 66, 69 | 196 |

Simulated at full size: 400 substations, 12 gateways, 480 workers, 1.5 times the stalls, 40 µs per message; seeds 1 and 2, of 10 s each. The placement of that day scattered regions, so
the gateways were over 40% busy with messages alone.

| missed | Never | Always | On lag |
| --- | --- | --- | --- |
| 20 regions | 30.0%, 5.9% | 4.6%, 0.23% | 4.0%, 0.29% |
| Connected | 42.1%, 26.0% | 4.4%, 0.81% | 6.0%, 1.2% |

Once placement kept regions together again, and with the final hold, on lag missed 0.08% and 0.05% in 20 regions, and 0.73% and 0.99% connected. The other options were not repeated.

With 30 gateways that do not stall, and 20 µs, the connected graph went from 22.7% to 0.14% (always) and 0.15% (a tolerance of 5 ms).

Real processes: one region of 20 substations on 24 workers and three sites, with an eighth of the step time so that ten cores suffice, and stalls by SIGSTOP. One run of 50 s each.

| option | missed of 20,000 | p99, p99.9, ms | workers' CPU, s | workers' TCP segments per tick | steal |
| --- | --- | --- | --- | --- | --- |
| Never | 11 | 69, 90 | 158 | 191 | 7.3% |
| Always | 0 | 43, 58 | 175 | 355 | 3.2% |
| On lag | 0 | 48, 60 | 178 | 337 | 4.0% |

Most of that CPU time is the stalls' own: each signal wakes every thread. The comparison on 60 real workers **failed**. Of six pairs of runs, four timed out on a contended host, and the other two
had 16 cores for each cluster, which the signals alone nearly filled: on lag missed 1.4% and 5.0%, and always 7.6% and 10.7%, with no run of "never" to compare.

**Why on lag.** Under stalls it is nearly as good as always, because it turns into always. On quiet machines it sends nothing, where always triples the frames between workers and moves
them onto the links between sites. Always is a little better for the connected graph at full size. A region that runs on one worker per pipeline has no such frames with either.

To close that gap, the hold was then raised from 5 to 30 s. With twice the stalls, the connected graph of 40 substations missed 285, 44 and 0 cycles instead of 290, 139 and 0, for 5% more batches.
The tables have 5 s.

## What did not help

- **A fixed tolerance.** At 5 ms it sent as many messages as always at full size, because requests replaced frames. At 15 ms it added 7 ms to p99, and one seed missed 24 cycles. Jitter that all
  pipelines share, such as a silent substation, would trigger it in every tick. Hence a tolerance that follows the 95th percentile, and a hold only after a real gain.
- **Sending the own pipeline's frames first** gained 0.4 ms of the median at 100 µs per message, and no cycle. **Sending hedges only when idle** was no better. Both needed a flag in the protocol, and were not committed.
- **One full copy and digests** was not built. With three replicas it costs no latency, but it saves bytes and no packets, and packets are the cost. It would also make the receiver hash every payload.
  Large frames are instead hedged only briefly: the hold ends after 256 KiB.
- **One copy from another pipeline** is unsafe: one wrong producer would feed two consumers, which are a quorum. With two replicas the first copy already counted, and is compared later.

## Consequences

- A copy can now come before or after the one that was used, and either can be the wrong one. The old comparison knew only the newest tick that was trusted alone. `CopyComparator` keeps each publisher's range of equal ticks instead.
- A worker reports no publisher as silent or suspect that it asks only as a hedge. Otherwise one faulty worker could get healthy ones of other pipelines replaced.
- Under overload every frame is overdue, and hedging would triple the load that caused it. While frames come after their deadlines, a subscription asks once a second and does not hold. That reads the wall
  clock, so a worker whose clock is ahead by more than the deadline hedges less.

## A lost packet while a site is cut off

On 33 machines with 0.1% packet loss, the other sites missed 3% of their cycles during the outage of one ([bug 20](bug-20-packet-loss-with-a-site-cut-off.md)). The simulator missed none without packet loss,
none with loss alone, and 1.5 to 2.2% with both. With two pipelines left, nothing masks a packet that is lost between two workers, and TCP notices the loss only at the next tick's frame.

An overdue frame now also makes the consumer probe its own publisher. The answer reveals the gap to TCP, which retransmits within a round trip. Four seeds with an outage of 24 s went from 180, 245, 269 and 180
missed cycles to none. This rests on the simulator's model of TCP, and was not run with real packet loss. The simulator showed no miss when the site returned.
