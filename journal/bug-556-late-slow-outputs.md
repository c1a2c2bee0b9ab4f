# Bug 556: slow outputs were late after the faults had ended

**Found by** the simulator, in 2 of 1,800 seeds: 700881 and 701187. The outputs were late over 10 s after the last fault, with a latency of two ticks at 50 Hz.

**Wrong guesses.** Both seeds have stalls and packet loss, and in one the late outputs fell between three activations. Neither mattered. That seed also had [bug 560](bug-560-revision-prepared-before-its-plan.md).

**Cause.** A silent substation makes the producer's group seal after the input wait, which is two ticks here, while the consumer's group goes on. The gateway then skips the producer's late frames, and it took every skip
for an output that it had given up. So it did not wait for the next one, which arrived 3 to 5 ms into its due tick. The skipped frames were those between two releases, and had no output.

**Fix.** A link counts as stalled only if a skipped tick was a release tick.

**Test.** `SlowComponentTest.producerThatLagsWithinItsLatencyIsAwaitedAtEveryDueTick`.

## Bug 563

In seeds 5005001 and 5005533, an old and a new rate both had a release for one due tick. The input of the newer was absent, and the gateways looked no further, so the older output was lost. They now take the newest release that is not
known to lack an output. The test is `outputOfAnOldRateIsSealedIfTheNewRateHasNoneForItsTick`.
