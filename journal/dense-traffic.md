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
still affects one copy. A dead gateway beside a dead worker can affect two, until its publishers notice. So relays were first used only from 1,000
entries per worker and tick, about 1,100 substations here; see the last section. Shared memory was not tried, because nodes should use real sockets.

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

## The limit at `491a2f4`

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

## Triggers and the amplifier

A probe of the disk, the collectors' logs and counters of messages explained the bursts.

| finding | change |
| --- | --- |
| Snapshots that were deleted together stalled fsyncs | file-deletion.md |
| 13 s after the activation, each worker allocated 60 MiB within 0.2 s, because all its output rings doubled. Its heap then grew, with pauses of up to 320 ms | Outputs expire by tick age, so a short delay fits the ring |
| Gateways' heaps grew too, with pauses of up to 445 ms | They start at 512 MiB |
| When ticks overlapped, `StageCounter` expected a partial count, and flushed at every further entry | It counts each tick apart |
| Overlapping ticks leave some stage incomplete, so timeouts sent 4,800 batches a tick instead of 1,300 | Older ticks wait two or four times as long, and the base timeouts are longer |
| Renewals added to an overload | The first one waits 1 s |
| The leader took 5 to 12 s to plan each change | The deadline analysis and the layout use several cores, and planning no longer waits for the layout |

Only the timeouts were measured by themselves. One run with 165 regions switched them every 20 s, and stopped all gateways for 150 ms in each phase:

| relay, worker timeout, ms | doubled for older ticks | event loops, cores | batches a tick, and those sent by timeout | after the stop |
| --- | --- | --- | --- | --- |
| 3, 6 | yes | 22 to 24 | 7,600; 1,350 | On time within about 1 s; an earlier stall took 4 s |
| 6, 12 | yes | 21 to 22 | 6,850; 55 | On time within 1 to 3 s |
| 3, 6 | no | 29 | 9,700; 4,800 | Stayed late |
| 1.5, 6 | once | | 10,000; 6,600 | Did not recover from the phase before |

| option that failed | result |
| --- | --- |
| Three times the timeout while most entries are 4 ticks late | The delay settled at about 300 ms, near that threshold |
| The normal or batch policy at nice -10, to save the 19% of a worker's time that was in context switches and wake-ups | Late by 1 s within 2 s of the switch, and growing |

### Further runs of pinned `tenfold-large`

None passed, and none was given to the independent checker. The rig verified the first, and found no violation. The hosts differed: the same load took from 23 to over 28 cores of event loops.

| code | host | steal, core-s | result |
| --- | --- | --- | --- |
| `79813bd` | A | 16 | p50 47 ms; 1,774,175 missed; overloaded from second 65 |
| The same | A | | Overloaded from the start, until the machine ran out of memory |
| Rings, counter and paced deletion | A | | The same twice; stopped before that |
| Also the threshold option, later renewals and the gateway heap | B | 194 in both | Overloaded from second 16; in another run, from 33 to 45 and from 53 on |
| Doubling instead of the threshold | C | 1,755 in both | Overloaded twice |
| The same | D | 14 | p50 63 ms; overloaded from second 12 |
| Timeouts of 6 and 12 ms | D | 34 | p50 68 ms; recovered from four bursts, but not from one at second 69. Two changes applied |
| 9 and 18 ms | D | 14 | p50 64 ms; **recovered from every burst**, about 14. Four changes applied; the move was still preparing |
| 8.4 and 16.8 ms (chosen), `d8f57ac` | E | 33 | Overloaded from the start, at 28.7 cores |
| `8712ed5` | F | 1,463 | Overloaded from the start |

What limits it now is CPU time. A tick's 1.2 core-seconds take 38 of its 50 ms even on 32 free cores. The profile is flat: TLS is about a tenth, and no Java method has over 5%.
Managers get what is left, so five changes and the move do not fit the load's 70 s. While cycles are late by seconds, each gateway's heap grows by about 60 MiB a second
and each worker's by about 6, so a lasting overload exhausts the machine's memory. Not tried: sending the third copy as a digest, or only on demand.

### The relay threshold

The promise check ran 34 workers with 1,200 to 1,950 subscriptions each under single faults (promise-check-after-load-fixes.md). The longer timeouts missed 640 cycles, the old ones 87, and
no relays 10, with a fifth less CPU time. Relays now start at 2,500 subscriptions, which only pinned `tenfold-large` reaches.

### What grows under overload

Pausing all workers for 25 s at 400 substations took a gateway's live heap only from 16 to 26 MB, and to 70 MB during the recovery. So the
queues were not the cause. Then 1,600 substations with three replicas overloaded two cores for 160 s:

| node | heap before and after a full collection, MiB | largest part |
| --- | --- | --- |
| Gateway | 256, 71 | Seal records that were reloaded for lagging workers: 306,000, of which 43,000 were live. Their cache is bounded, but outlives the young generation |
| Worker | 1,569, 1,035 | Not examined. After the pause above, it was byte and long arrays in about the proportion of stream buffers |

A gateway's growth is therefore mostly garbage. No full collection ran in a node's first two minutes, and then at most one a minute; nine gateways at
60 MiB a second take 63 GiB in two minutes. A node now also checks every second, and collects above both 1 GiB and three times its last live size. A lower limit would
pause healthy replicas during an ordinary outage. A test program that promoted 3 GiB in 15 s peaked at 1,114 MiB. Sixty workers were not run again.
