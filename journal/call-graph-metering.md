# Metering by the call graph of a JAR

## Problem

A Kalman filter on Commons Math took 4.9 times as long in a component as in a plain JVM. Its matrices are reached through an interface, so every `getEntry` was a metered method:
it looked up the thread's meter and had an exception handler, and the JIT compiler could not optimize the loops around it. The target was 1.6.

## Options

| option | verdict |
| --- | --- |
| Meter no method without a loop | Unsound. A recursion without loops, or a tree of calls that doubles at each level, would run uncounted |
| Pass the meter as an argument | Not built. It changes the descriptors of methods that the JDK calls back |
| A call graph of all reachable code, in which a virtual call has an edge to every reachable override | Chosen |

`CallGraphMetering` meters each method that has a loop, closes a cycle of calls, calls code without edges (a lambda, or a JDK method that takes an object), or can run more than 512 instructions
in unmetered methods. So one counted iteration still bounds the work. The graph depends only on the JAR, so every worker chooses the same methods. Counts changed, so this is part of
[semantics version 1](semantics-versions.md). In a JAR with ojAlgo, 7,048 of 10,024 reachable methods need no meter.

## Results

Time of a step at 20 Hz in a cluster, as a ratio to the same code at the same rate in a plain JVM. The runs had ten cores of a machine that was also running builds. There, the release's worst ratio was 3.4, not 4.9.

| kernel | release `4210232e` | now, two runs |
| --- | --- | --- |
| Kalman filter, Commons Math | 3.4 (5,120 µs) | 1.4 and 1.4 (2,246 and 2,423 µs) |
| Weighted least squares, EJML | 1.0 | 0.7 and 1.0 |
| Power flow | 0.4 | 0.4 and 0.5 |
| Relay logic with streams | 2.7 (78 µs) | 2.5 and 2.9 (83 µs in both) |

A ratio under 1 is no gain of the metering. In a tight loop, the Kalman filter went from 7,067 to 2,696 µs (plain: 1,508), least squares from 1,729 to 2,098 µs, the power flow
from 50 to 54 µs, and the relay from 10.6 to 7.3 µs. Loading that JAR went from 2.8 to 3.0 s.

**The relay misses the target.** The run has about 400 steps, so the optimizing compiler never sees it, and each stream has a charging stage and `pow` is `StrictMath`'s. Paced steps took 167 µs after 400 steps,
118 after 1,200, 77 after 3,300 and 62 after 10,000, against 25 µs. Without any charging stage, which is unsound, they took 169 and 220 µs after 400 steps (171 and 234 µs with it, in the same runs), and 44 µs against 60 µs in the end. So a cheaper charge cannot reach the target, and none was built.

**Test.** `CallGraphMeteringTest`, and `InstrumentationTest` under both versions.
