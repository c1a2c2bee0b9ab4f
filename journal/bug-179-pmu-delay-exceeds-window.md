# Bug 179: a permitted `--delay-ticks` got every input refused

**Found by** a model that tested the clients. At 100 Hz with a delay of 80 ticks, 1,198 of 1,210 inputs were refused.

**Cause.** Gateways dropped inputs over 64 ticks ahead, and the adapter permits a second.

**Fix.** They keep inputs up to 2 s ahead, if that is longer. Their memory budget is unchanged.

**Test.** `InputCollectorTest.keepsInputsUpToTwoSecondsAheadAtAHighRate`.
