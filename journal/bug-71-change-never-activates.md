# Bug 71: A change stays committed with a long input wait or a high rate

A model that tested the gateways found it, with `input_wait_ms: 700` at 100 Hz, and with an idle group at 1,000 Hz whose fsync took 10 ms.

**Cause.** No attempt started while sealing was 64 ticks behind the clock, which an incomplete tick always was. A range of empty ticks carries no activation entry, and every proposal
of the idle group was a range. The lead of an attempt also stopped growing at 80 ticks, which is 80 ms at 1,000 Hz.

**Fix.** The lag counts from the end of the input wait. Both limits are at least 4 s. A due entry goes into a single record before the range.

**Cost.** None.

**Test.** `ActivationTest.activatesWithAnyTiming`.
