# Which code the optimizing compiler takes

## Problem

With [trained profiles](trained-compiler.md), compilation had not ended after a minute. In a dense load with one change, the optimizing compiler (C2) took 13 of a worker's 45 µs per cycle, and it was
busiest during the change. Its log showed why: a method reaches C2 after 256 calls, and whatever runs once per replica, per poll or per decoded entry has those in the first change. A few methods
took most of the time. One was the gateway's status, which runs five times a second, and the others were generated codecs, which inline a whole assignment.

## Options

CPU time by thread, in µs per cycle, for 660 substations on three workers during 20 s with one swap. The rows of one group ran at the same time on six cores, without steal unless stated. Each is one run.

| option | workers: loop; C1; C2 | gateways: loop; C2 | managers: all threads |
| --- | --- | --- | --- |
| Before, on shared cores | 25.3; 2.0; 13.2 | 28.0; 6.3 | 14.2 |
| | | | |
| Trained methods wait for 8,192 calls | 26.9; 2.7; 10.9 | 30.2; 3.0 | 12.7 |
| The same, with thresholds of 1/64 on the cycle path; 9% steal | 28.6; 27.3; 12.7 | 31.8; 4.0 | 11.3 |
| | | | |
| The packages of changes stay with the baseline compiler (C1) | 25.6; 2.2; 5.3 | 28.8; 2.9 | 11.3 |
| The same, and trained methods wait for 32 calls | 26.0; 2.5; 5.1 | 28.8; 3.5 | 10.9 |
| | | | |
| Those packages excluded, and cheaper transport | 22.5; 2.4; 4.5 | 23.0; 7.3 | 11.0 |
| The same, with about half the limits on inlining | 24.5; 2.4; 3.8 | 24.7; 3.9 | 11.3 |
| | | | |
| Those packages excluded, with the managers' libraries optimized | 23.3; 2.8; 5.3 | 24.8; 6.3 | 17.7 |
| **Also the codecs and statuses, and in managers all but planning and ciphers** | 23.5; 2.6; 5.8 | 25.6; 3.2 | 11.7 |

The last step matters more with many changes. At 400 pinned substations with five changes in 42 s, C2 fell from 25.8 to 9.8 µs in workers, from 6.7 to 3.4 in gateways, and from 12.7 to 0.9 in managers. Those two runs were on shared cores, one after the other.

**The cost** is in the steady state of a node that has run for long: a manager's loop and maintenance take about 15% more, and a gateway's loop about 3%.

## Wrong guesses

- **Thresholds would separate the two kinds of code.** They cannot. A worker with 4,000 replicas calls a method of a change more often in a second than one of a turn in ten.
- **With less to compile, the default inlining would be affordable.** C2 then took 50 µs in workers and 92 in gateways, in a steady load after 25 s, and the loops were no faster yet.
- **Low thresholds for some packages would warm them early.** They kept C1 busy with over a core for half a minute. The cause was not isolated.
- **Huge pages for `malloc` would speed up the states.** With `glibc.malloc.hugetlb=1`, the workers' loops took 21.9 µs against 22.2.

## Left

Workers still compile for 5 to 10 µs per cycle in a first change, mostly JDK collections and streams. Those cannot be excluded, because components use them. About 25 methods of a worker lose their
optimized code then, at branches that the training has not taken.
