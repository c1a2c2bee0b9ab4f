# A lost site's substations

## Problem

A group waits `input_wait_ms` for each connected substation, and one counted as connected for 3 s after its last request. When a site was cut off with its substations, the other sites
[missed 62% of their cycles](full-size-after-hedging.md#faults-on-37-machines) during that time, on 37 machines. The aim is 0.

## Why an admitted cycle was late

The bound has that path: the whole input wait, two rounds over the longest link, and a command through the farthest gateway. It holds where its allowances do. The network is that of `sites-large`.

| where | sealed, ms | command, ms |
| --- | --- | --- |
| The bound | 65 | 94.2 |
| Simulator, every step at `wcet_us`, north cut off | | 91.2 at most |
| Real processes on 12 cores, one silent substation, north cut off | 62 to 64 | 89 in the median tick |
| The same with east cut off, whose links are the longest | 52 | 74 |
| 37 machines that stall | 55 to 62 | About 35 more |

So sealing kept to its bound on the separate machines too. The rest of the path did not: their hops take 2 to 7 ms beyond the declared delay, where admission allows 0.2, and the margin is 6 ms. An ordinary tick hides that, because it does not use the 40 ms.
On such machines, declare the measured delays, or lower `input_wait_ms`.

## Options

| option | verdict |
| --- | --- |
| One round for an incomplete tick | Not built. Only the fast quorum can decide in one round, and the lost member is in it for two of the three sites. A second pair would need promises during the input wait, which is Paxos again, for 8 to 13 ms |
| Stop waiting for a sender that fell silent together with a member | [Built, and removed](leaderless-sealing.md#a-lost-site). It refused a timely input |
| Ping every session whose input is missing, and believe the timeout | Not built. A client that stalls for 100 ms would lose one more tick, with no other fault |
| **Ping while a member lags, and believe the timeout only while that member is silent** | Chosen. A refusal then takes two faults: a silent gateway, and a client that answers neither of the others |

- The timeout is twice the input wait, because no client with a longer round trip can be in time. A measured round trip would save half a tick, and could refuse an input after a change of route.
- A released Java client closes its connection at an unknown message, so a client opts in with a first `Pong`.
- A member sends its heartbeat at once when its lost substations change. The regular one would add two ticks.

## Measurements

| run | ticks that waited | missed at the other sites |
| --- | --- | --- |
| `LostSiteTest`, with a client that answers no pings, as before | 60 or more | 0 |
| `LostSiteTest`, for each of the three sites | 3 at most | 0, also at the return |
| Simulator, `sites-large`, north and a third of the substations cut off for 8 s | | 0 of 5,200 |
| [499 machines](full-size-with-spare-gateways.md), with 0.1% packet loss. The return was not measured | | 95 of about 91,000; 7 of them in the first three ticks |
| [33 machines](one-region-on-33-machines.md), for each of the three sites | 3 | 18, 0 and 18 of about 4,000; 0 at the return |
| [499 machines on busy hosts](full-size-before-the-release.md#faults), with 0.1% packet loss | | 4.5%; 0.16% after the return |
| Real processes without link delays: a gateway, a worker and one of two load generators paused for 6 s | 2 | 0 of 5,600 |

The first ticks must wait, because nothing tells yet that the input will not come. On machines that exceed the allowances, up to three ticks can therefore still be late, instead of 66 (bug 640). `LostSiteTest.noTickWaitsForALostSite` is expected to fail.

The run with one silent substation, in which every tick waits, missed 3 of 800 ticks: two when north returned, and one when east did. Fsyncs of 17 to 28 ms and late turns delayed them, while ten processes caught up on the same cores and disk
and the rig's relay released four seconds of traffic. The run cannot tell that from a cost of the product.
