# Bug 556: slow outputs are late after the faults have ended

**Found by** the simulator, in 2 of 1,800 seeds: 700881 and 701187. Both have stalls and packet loss, but the outputs were late over 10 s after the last fault. Earlier builds showed it in seeds 3384 and 30287.

**Cause.** Not isolated. In seed 700881, the late outputs have a latency of two ticks at 50 Hz, and fall between three activations within 15 ticks.
Those changes had waited for a fourth, which was rolled back after 60 s because `stage-5` "has 0 of 1 required replicas up, caught up and prepared". A revert had been submitted just before it. That wait is probably a bug of its own.

**Test.** `SimulationRunTest.slowOutputsAreOnTimeAfterTheFaults` is expected to fail. It depends on seed 701187, so it must be replaced when the generators change.
