# Libraries that inspect their machine

## Problem

ojAlgo reads the number of processors, the memory and system properties in its static initializers, sizes its blocks by them, and splits large operations over a thread pool. Each of those calls aborted the step. The operator
saw only `ExceptionInInitializerError` (bug 301).

## Decision

| option | verdict |
| --- | --- |
| Allow the calls | The order of floating-point sums would depend on the worker's machine |
| Patch ojAlgo's classes by name | It would break with the next version, and help no other library |
| Give all component code one fixed machine | Chosen |

In [semantics version 1](semantics-versions.md), `SingleCoreMachine` answers with one processor, 1 GiB and five fixed properties. `CallerRunsExecutor` runs each task in its caller, inside the budget. `CallLocal` replaces
`ThreadLocal`, and keeps no value from one step to the next. A failed initializer is reported with its class and its cause, and a refusal with the class and the call.

## Results

ojAlgo 55.2.0 and 56.0.0 solve nine test problems. `ThreadLocalRandom` still aborts a step.

The first load analyzes 999 classes and took 9.0 s on two busy cores, and 7.2 s once each inherited method was resolved only once. At first the analysis of static fields gave each component its own copy of ojAlgo's classes,
which cost 200 ms to load and 200 to 400 ms in the first step. With shared classes, a further component takes 0 to 9 ms, and 20 to 95 ms.

Only reachable code is analyzed. A JAR of 249 MiB with 93,000 classes loaded and stepped a Kalman filter in 6 s, and kept 20 MiB of heap.
