# Deciding delayed inputs apart from sensor inputs

## Problem

A delayed input was part of its tick's one record. So a late estimator held back every step of the next tick, whose estimator was then late too. The loop is sealing, the steps before the estimator,
the estimator, and the hop to the gateways. Lateness fades only if that is shorter than a period. A tick whose link timed out also took a second round, which lengthened the loop just when it was late.

On 37 separate machines, one gateway's power loss made 96% of the cycles late for the 11 s until it was back, and 96.5% of the proposals were incomplete.

**The first estimate of the gain was wrong.** With every delayed input removed, `scripts/simulate --latency` missed nearly as many cycles as with them (480 workers, `--stall-scale 1.7`, three seeds of 160,000 cycles):

| network | with delayed inputs | without |
| --- | --- | --- |
| `larkmoor-hosts` | 5, 74, 41 | 5, 59, 32 |
| `connected-hosts` | 428, 824, 189 | 163, 835, 177 |

The simulator's default costs leave the loop far below a period. It shows the effect only with slower machines and a lost site.

## Options

| option | verdict |
| --- | --- |
| A second log per group, with its own recovery, fetching, retention and membership | Not built. Cuts, the result log, history copies and `explain` would each have to join two logs |
| **A second instance per tick, and one log** | Chosen. The log appends the joined record, so nothing that reads it changes. Only the publication to workers sees the sensor inputs earlier |
| One instance, whose record is a vote even if a link has timed out | Measured below. It removes a round from the loop, but not the steps |
| A second instance only if a link is missing when the sensor inputs are complete | Not built. Members would disagree on that just when links arrive around the start of the tick, and the sensor inputs would take further rounds |
| The record promises the link, and consumers read the producer directly | Not built. It removes sealing from the loop, but a producer that fails after the promise stops the consumer's region |

The first instance says whether the tick has a second one, so groups without links pay nothing. The second starts no earlier than the first, so punctual links share its fsync and batch. The log refers to both
records by position instead of copying them.

The fast quorum votes for a record of links even after the input wait. A link can then be absent although it reached two members in time, if one of those is late and the third is faulty. Sensor inputs keep their second round,
because one wrong clock must refuse nothing.

Commands and acknowledgements wait for both instances. A command that depends on no link could be earlier, but the second instance ends within the admitted sealing time anyway.

## Model

`specs/parts.pml` has 636,160 states and four planted bugs. Sensor inputs are released early only up to the first range, which may drop the later ticks, and up to the first entry, which may change their epoch.

## Measurements

`one-region-hosts` in the simulator, on 3 gateways and 27 workers, with `--step-time-factor 0.7`. One site is cut off for 25 of 30 s. Each run has 12,000 cycles, and its links are one estimator's own output. The seeds are 1 to 3.

| design | `--stall-scale 0.5 --message-cpu-us 100`: missed | absent links | `--stall-scale 1 --message-cpu-us 200`: missed | absent links | p50, ms |
| --- | --- | --- | --- | --- | --- |
| One instance | 761, 561, 453 | 230 | 9,257, 7,929, 8,769 | 1,260 | 114 |
| One instance, with a vote after a link's timeout | 410, 386, 390 | 202 | 6,383, 4,707, 5,631 | 816 | 98 |
| Two instances, without that vote | 301, 203, 274 | 176 | 3,835, 1,599, 3,565 | 479 | 71 |
| **Two instances, with it** | 280, 217, 291 | 177 | 2,551, 1,366, 2,509 | 385 | 65 |

The absent links are sums over the seeds, and include the ticks before the load. The two middle rows were one-line variants, and are not in the history.
