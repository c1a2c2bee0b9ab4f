# Many machines

## The question

On one 32-core machine, `larkmoor` and the fault scenarios pass without a missed cycle. But there all nodes share one clock and
one page cache, a hop takes microseconds, no packet is lost, and a killed process keeps its unsynced writes. So:

1. With separate clocks and disks, three sites 10 to 20 ms apart and real packet loss, do the promises hold? That includes
   power loss, which is the only real test of fsync, and a whole site cut off in the middle of a change.
2. Do a node's load and the time to activate stay flat as the cluster grows toward 600 machines?

About 30 small machines answer the first. The second needs more sizes, because stragglers and connection counts grow with
size: about 150, and once that passes, one short run at 600.
