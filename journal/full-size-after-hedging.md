# Where the time goes at full size, with hedged frames and leaderless sealing

## Questions

[Release 0.1.0](full-size-starting-point.md) missed a fifth of its cycles on 495 machines. Hedged frames, sealing without a leader, the new placer and the optimizing compiler have since run only on one machine.

1. On 37 machines, one region in three sites: do nodes with one core start and run well? Do the other sites miss nothing while one is cut off? Does a power loss cost a cycle? One machine cannot say, because its nodes share cores, clock and page cache.
2. On about 500 machines: how many cycles are still late, in which phase, and behind which machines? How long does a machine stay slow? Only hundreds of machines have the stalls, and the leader's load, of the real job.
3. After those runs, on 37 machines again: is a worker with one core better off without real-time scheduling? And do faults still make lateness circulate, now that delayed inputs are decided apart?
