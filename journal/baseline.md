# The baseline

The tag `baseline` is commit `1c8edcc`, the first for which the independent checker passed both `smoke` and `larkmoor` on the 2-core
machine. Later versions are timed against it. It came late, so it already has fault handling, admission and three rounds of CPU work.

`larkmoor`, seed 1, one run: 400 substations, 2,400 components with two replicas, 560,000 cycles and five changes.

| number | figure |
| --- | --- |
| Missed cycles in the worst change window; longest run at one substation | 0; 0 |
| p99.9 inside change windows; outside them | 86.9 ms; 35.9 ms. One tick near the end of the move decides the first |
| Submit to applied: 50 components; 2 GiB swapped in place; 2 GiB moved | 1.9 s; 0.9 s; 31.9 s |
| Cycles per second per core | 5,406 |

real-time-scheduling.md has the five runs before it, which did not pass.
