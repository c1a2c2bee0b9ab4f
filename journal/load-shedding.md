# Refusing the inputs that overload a gateway

## Problem

Of 400 substations in 20 groups, 60 send 64 KiB at 20 Hz. That is 79 MB/s, which each gateway passes on to two peers and three workers. On six cores, 93% of all cycles were missed, in every group. The backlog limit
reacts after a second and treats all groups alike, so the cluster alternated between refusing everything and being late.

## Options

| option | verdict |
| --- | --- |
| A fixed limit of bytes per second | It would refuse loads that a large machine serves, and miss the overload of a thin link |
| A limit on the event loop's CPU time | It misses links, disks and collections, and a loop that waits for a core uses little |
| Large messages on the bulk connection | It needs no threshold. But a fragment's frames mix groups, the seal log and the heap stay shared, and a harmless 10 kB input would wait behind a transfer |
| Each gateway drops large inputs by itself | Its record would be incomplete, and the group would still seal a peer's |
| **A limit that follows the latency, and a vote on each substation** | Chosen |

Three rules keep the limit from doing harm:

- Only the cycles of large inputs count. So it starts by refusing inputs that were late anyway, and a failed region does not get a healthy one refused.
- A rate that has been on time for 5 s is never limited. An outage of a running load therefore refuses nothing.
- The selection depends on sizes and not on measured rates, so the members' sets are nested. The existing vote on stalled substations then applies the median member's limit, and one slow gateway refuses nothing.

The limit rises by a quarter each second while the highest latency is in the first third between the lowest one seen and the deadline, and falls in the last third. A fixed share of the deadline would never let it rise between distant sites.

A refused input is still received and decrypted. The client therefore sends small inputs first, and drops a large one for a gateway whose queue holds those of earlier ticks.

## Measurements

The same load on six quiet cores, in three alternating runs of 30 s from a cold start. The other cores of the machine ran two further clusters.

| | missed, of the 204,000 cycles of the 340 small substations | large substations on time, of 60 |
| --- | --- | --- |
| Before | Over 99% in each run | None in nearly every second |
| After: the first 4 s, until the limit has settled | 12,580; 5,100; 16,320 | At most 8 |
| After: the other 26 s | 1,740; 0; 320 | Mostly 20 to 30 |

The later misses came in single seconds, as the limit passed what the cores can serve. Saturated cores give no warning, so after such a miss the limit is now not raised for a minute.
That was added after these runs, and only `LoadShedderTest` shows it. The small substations are protected, but not perfectly. Admission cannot prevent the overload, because a network file declares no sizes;
`plan` only warns of a group that inputs of 1 KiB would overload.
