# Sixty workers that all send to each other

## Problem

Pinned `tenfold-large` overloaded 32 cores (large-scenarios.md). A tick has 72,000 steps and about 250,000 copies of entries. Seven stages of
60 × 59 pairs are 25,000 messages even with one per pair and stage. A message costs about 23 µs over both ends, even on a Unix domain socket,
because nothing of a connection stays in the cache. That is 11.5 cores. So messages had to become fewer, and not only cheaper.

## Designs

The branch `dense-traffic-switches` has them with switches that were changed every 5 or 6 s within a run.

| design | measurement | kept |
| --- | --- | --- |
| Unix domain sockets within a machine, with the same TLS | `larkmoor-large`: from about 15 cores in an earlier run to 11.8, and p99.9 from 39 to 20 ms | yes |
| A batch waits for its stage's last entry, predicted by the count in the tick before | `larkmoor-large`, one run: 18,900 to 14,400 writes per tick, 11.8 to 10.3 cores, p99.9 20.2 to 17.6 ms | yes |
| A pause of 1 or 2 ms between wake-ups | The same run: under half the turns, but 10.2 and 9.7 cores, and p50 from 14.7 to 15.4 and 21.1 ms | no |
| Three times the timeout for overdue entries | Not separable from the starvation below | no |
| No array per batch, and prefetching a connection's objects | With both of these and the first two rows, `tenfold-large` took 25 to 29 cores, at a median of 85 ms or more. Not measured apart | yes |
| Three disjoint lanes of gateways relay the entries | 8,200 writes per tick instead of 26,000; 20.5 cores; p50 39 ms and p99.9 49 ms | yes |
| At most one shared snapshot file a second | Workers' disk lanes from 1.00 to 0.18 cores | yes |
| An overdue replica steps 16 ticks in a row | Not measured apart | yes |
| Timeouts of 3 and 2 ms, or 4 and 1.2 ms, at workers and relays instead of 6 and 3 | Both overloaded, at 30 cores | no |

Relays among the workers were rejected, because a worker can then be one copy's publisher and another's relay. With gateways, one failure
still affects one copy. A dead gateway beside a dead worker can affect two, until its publishers notice. So relays are used only from 1,000
entries per worker and tick, about 1,100 substations here. That threshold was not tuned. Shared memory was not tried, because nodes should use real sockets.

## Every run of pinned `tenfold-large`

The first six had no changes. None was given to the independent checker.

| code | steal, core-s | result |
| --- | --- | --- |
| Local sockets and stage batching | 79 | Up to 68 s late |
| Control messages wait too | 1,152 | No cycle on time. Renewals led the profile |
| Renewal backoff; a lagging worker is not promoted to real time | 105 | Median 0.6 s, with 5 cores idle |
| No array per batch | 29 | On time for a second or two; inputs refused; then collapse |
| Relays, and gateways at a higher priority | 172 | Median 0.6 s, with 7 cores idle |
| The same, with the lag of each stage recorded | 39 | On time for 9 s; then the lag grew from the first stage on |
| Without switches | 433 | Collapse |
| `99f7bcc`, with messages counted by type | 434 | Median 0.4 to 0.8 s, then collapse |
| Lagging workers promoted again, and backoff of input reports | under 21 | Collapse. Collections of 8 MiB heaps took 2.9 s before the load began, so the machine was suspect |
| The same, as `1dcd0c0` | 1 | All five changes applied; p50 38 ms; 47,265 missed in five bursts, where 5,600 are allowed |
| Timeouts of 3 and 2 ms | 18 | Collapse |
| Timeouts of 4 and 1.2 ms | 4 | Median mostly 0.2 to 0.4 s |
| `491a2f4`, with 6 and 3 ms | 52 | Median 39 to 47 ms from second 14 to 44 of the load; then overloaded until the end |
| Timeouts of 10 and 5 ms | 16 | All five changes applied; p50 42 ms; 215,491 missed in four bursts |

## Wrong guesses

Keeping a lagging worker at the normal priority was meant to help its compiler. In every run in which workers stayed there, they lagged by half a second beside
idle cores, and that was first blamed on timeouts and then on sealing. Counting messages by type showed one proposal per group and tick, so sealing kept up.
Probably the kernel woke those workers on cores that real-time loops held; no scheduler trace was taken.

The same count showed the collapse that followed. Gateways exchanged 250 MB/s instead of 70, with 5,000 input reports a second and few proposals. Reports
now back off, and a proposer's backoff decays instead of being reset. Neither was measured apart.

## The limit now

At 22 of 32 cores, a tick that starts 20 to 30 ms late makes the next 3 to 7 late. Collections took under 25 ms then and the disk's mean
latency was about 1 ms, so the cause of the first delay is unknown. The likely amplifier is that ticks overlap, stages stay incomplete, and batches leave by timeout: later, and
as more messages. After a longer disturbance, heaps grow, first touch of their memory takes more cores, and the cluster does not recover.

Four of the last five runs also stalled for 1 s or more about 8 s into the warm-up. In the one examined, many workers collected at once then. The untested guess is that
their output buffers outgrow 128 ticks together. Changes take 4.6 s or more, probably because managers get only what the event loops leave.

## The other scenarios

| scenario | commit | steal, core-s | missed | p99.9 inside, outside changes, ms | checker's exit code |
| --- | --- | --- | --- | --- | --- |
| `single-faults-large` | `99f7bcc` | under 21 | 0 | 28.5, 30.3 | 0 |
| | `491a2f4` | 14 | 0 | 32.8, 29.0 | 0 |
| `larkmoor-large` | `99f7bcc` | under 21 | 111,028 | no command | 1 |
| | `479f96d` | 40 | 0 | 23.0, 30.2 | 0 |
| | `491a2f4` | 7 | 0 | 27.7, 25.4 | 0 |
| The same, automatic placement | `479f96d` | 2 | 0 | 7.5, 9.8 | 0 |
| `tenfold-large`, automatic placement | `479f96d` | 2 | 0 | 34.7, 40.0 | not run |

In the failed run, the rig sent inputs 8 s late twice, and reported 85,743 cycles late only afterwards; the checker calls those silent, and found no other violation.
It ran just before the suspect run above, on the same machine. That the whole machine stalled is a guess.
