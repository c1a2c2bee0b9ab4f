# How long commands and changes take

All figures are from a 2-core VM that was shared with builds, so only the comparisons within one table hold.

## Start-up

`--help` and `validate` should answer in under half a second. They took 0.46 and 0.56 s at best on an idle machine, and longer with the
nodes' 79 MB ahead-of-time cache. The guess was that a smaller cache of the same kind would fix that. Median wall time of five runs:

| cache | `--help` | `validate`, 120 components | `status`, no manager running |
| --- | --- | --- | --- |
| None | 705 ms | 858 ms | 947 ms |
| Ahead-of-time, trained on short commands, 41 MB | 845 ms | 887 ms | 850 ms |
| Class data sharing archive from the same training (chosen) | 515 ms | 638 ms | 619 ms |

An ahead-of-time cache loads all its classes at start-up: about 5,000 where `validate` needs 2,400. Linking them also opened Bouncy Castle's
signed JAR, whose check took about 150 ms. Without linking, the cache loses its lambdas and gained little.
No cache holds picocli, whose class files are for Java 5. `Main` now builds only the selected subcommand; that was not measured by itself.

A second round followed the class loading log. Opening the JARs before picocli took 40 ms, so it now comes first. `--help` builds only each
subcommand's name and description, and `validate` loads a built-in type on a second thread. They were measured together, seven runs each, on a machine
whose speed varied: the earlier figures are from a busy period.

| minimum, median, maximum | `--help` | `validate`, 1 component |
| --- | --- | --- |
| Before | 571, 653, 753 ms | 653, 774, 922 ms |
| After | 302, 388, 430 ms | 435, 544, 580 ms |

At first, picocli took about 190 ms of it, and checking the first component's bytecode 170 ms.

The second thread now also reads a small file once, to load the reader's classes. Minimum, median and maximum of nine runs: 362, 417 and 543 ms for 2 components,
and 432, 515 and 587 ms for 240, which still misses half a second. Turning off picocli's closures and converters, a smaller heap and
higher compile thresholds each gained nothing.

## Phases of a change

`scripts/benchmark change-time --substations 100 --largest-state-mib 256`, best of three, in a run so disturbed that 38% of cycles were late:

| change | total | submit | plan | prepare | activate |
| --- | --- | --- | --- | --- | --- |
| Swap 1 | 786 ms | 112 | 147 | 152 | 330 |
| Swap 50 | 1,422 ms | 104 | 151 | 774 | 309 |
| Swap all 600 | 1,750 ms | 90 | 176 | 1,073 | 358 |
| Revert 50 | 811 ms | 44 | 111 | 294 | 298 |
| Revert 50 during a transfer | 1,064 ms | 132 | 222 | 396 | 312 |

Activation is five ticks of lead plus the wait for the next tick. One of them is spare, and was kept: without it, one slow vote doubles the lead.
The other phases are CPU time at low priority. These changes followed that run, and their gains have not been measured:

- A swap that changes no cost, input or host is analyzed with two job graphs instead of four.
- A worker reports readiness after 15 ms instead of 40 ms, or later if it has more than 600 replicas.
- A worker repeated its request for every missing rehearsal output each 50 ms, and now backs off. This was found by reading the code, after a
  first network of 24,000 components on three workers spent 94 s in preparation.

## 24,000 components

On a 32-core machine, `plan` took 4.6 and 4.4 s, and `apply` 10.9 and 9.6 s. A profile of the managers and the command showed three costs outside planning:

| cost | cause | change |
| --- | --- | --- |
| About 0.4 s on each side of each 3.4 MB request | The JDK's AES-GCM has no intrinsics without the optimizing compiler: 23 MB/s, against 81 MB/s for ChaCha20 | The API prefers ChaCha20 |
| The same again | A follower read the whole request before it named the leader | A small request finds the leader first |
| 15 of 178 s in the leader's young collections, and a heap of 1.9 GiB | A plan outlives a 42 MiB young generation | A manager's grows to 512 MiB |

Together they gave 3.7 and 2.8 s for `plan`, and 8.3 and 7.8 s for `apply`; they were not measured apart. What remains is spread out: about 1.3 s to start and read the
file, 0.75 s for each of two plans, and 0.3 s for each set of assignments. The five ticks of lead take 2.5 s, because this network runs at 2 Hz.

## Sixty workers with pinned replicas

Under load, the leader took 5 to 10 s for each change of 24,000 components. One manager with fake workers, in one process with a manager's JVM options, showed where:
about 35% of the samples were in the layout, 30% in the deadline analysis, and the rest was spread out. Most of it was at the first access to an object, so probably cache misses.

| cost | change |
| --- | --- |
| Each layout encoded a component once per holder, and a publisher's name once per route | Both are encoded once, and unchanged components are reused from the previous layout |
| The analysis ordered an arrival for every copy of every input in a binary heap | One event per sender, in a queue that orders only distinct times |
| Placement, regions and the loop check built structures for the whole network | Placement covers other regions only if something is placed; the other two use plain nodes and arrays |
| Two differences compared every field of every component | A request shares its unchanged components with the running network |
| Each worker's name was decoded into thousands of strings | `StringCache` |
| The event loop hashed a request twice | The second hash runs on the request's thread, while Raft stores the entry |
| TLS for the request's JSON | The client compresses it |

CPU time of six swaps of 50 components, from parsing the request until it is applied, without the fake workers' share. Assignments and the plan were identical in all three.

| code | CPU time, s | of which garbage collection, s |
| --- | --- | --- |
| Before | 2.5 to 3.2 | 0.2 to 0.9 |
| The first four changes, not measured apart | 1.7 to 2.5 | 0.6 to 0.8 |
| Also `StringCache` in the binary decoder | 1.3 to 1.8 | 0.2 to 0.5 |

A fixed young generation of 768 MiB took 1.5 to 2.4 s, and was not kept. `StringCache` in the JSON parser was not measured by itself.

With real managers on two cores, five such requests that validation refuses took 1.5 to 2.1 s each before the changes to the submission, and 0.7 to 1.2 s after them.
The client's HTTP threads fell from 633 to 89 ms in all, and the leader's event loop from 1,767 to 1,086 ms. Each is one run, under a profiler.

## The leader with fragments

Real clusters took 0.75 s from submit to applied for 50 of 2,400 components, and 2.8 s for 50 of 24,000, against a target of 0.4 s. The first network of 24,000 took 32 s to prepare.
`ManagerBenchmark` runs one manager with fake nodes and the optimizing compiler. Its profile, summed over its three sizes:

| cost | CPU time, s | cause | change |
| --- | --- | --- | --- |
| Admission of swaps | 8.4 | A job graph for each phase and fault case, four comparisons of all tasks, and two searches for regions | One difference of the modes; one graph whose bounds are reset; a union-find without a second map |
| Checking the first network's preparation | 7.6 | Each replica searched the list of rehearsed streams, at every report | A set. A check that takes over 1 ms is followed by a pause of twice its time |
| Maintenance rounds | 4.3 | Each round visits every replica | A worker's progress is compared once per region, not once per replica |
| The planner's indexes | 2.2 | They cover the whole network | Only the union-find |
| Layouts | 3.5 | Regions and routes are derived again | None |
| Health | 1.5 | It visits every replica | As for maintenance |

The changes were measured together, with 24,000 components on 60 workers, alternately, on two shared cores. Each cell has three runs, and includes the fake nodes' time.
A run's figure is the median of five, except for the first network. Old and new admission gave identical results on 9,000 random pairs of modes.

| CPU time, ms | before | after |
| --- | --- | --- |
| First network | 6,519; 6,557; 8,025 | 5,066; 4,224; 4,510 |
| Planning a swap of 50 | 601; 539; 751 | 341; 284; 388 |
| Applying it | 762; 721; 1,163 | 441; 643; 767 |
| One idle second | 148; 133; 240 | 139; 141; 199 |

Planning takes about half the time. The gain in applying is near the noise, and none shows in the idle load. The pause cannot show here, because the clock is simulated.

**The target of 0.4 s is not met for 24,000 components.** Five ticks of lead take 0.25 s. A request for a whole network is still sent, logged, decoded, hashed and validated whole,
and one job graph of all regions is built, because regions delay each other on shared workers. Keeping that graph and the planner's indexes from one plan to the next was not tried.
Real clusters, `apply` of one parameter and `replay --candidate` were not timed with these changes. `replay` runs only what the chosen substations depend on.

Without a cluster, `plan --inventory` admits 2,400 and 4,800 components with 0.5 ms steps in 3.0 to 3.2 s and 4.7 to 4.9 s, with 3.7 to 3.9 s and 5.4 to 5.5 s of CPU time.
That was before these changes, and without the start-up cache. Three orders of each file gave the same margins: 5.5 ms during and 7.2 ms after.
