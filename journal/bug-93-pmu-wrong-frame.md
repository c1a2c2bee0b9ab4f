# Bug 93: ticks got the wrong PMU frame

**Found by** a model that tested the clients. With 30 frames a second and millisecond timestamps, half of the ticks had the previous frame. Frames of
a briefly fast clock displaced later, correct ones.

**Cause.** The next timestamp was predicted from a rounded one. The client kept an early input, and rejected the correct one for that tick.

**Fix.** The prediction starts from the frame's nominal time, and is rounded to the time base. `pmu forward` skips and reports frames that are
ahead (bug 261).

**Test.** `ConfigurationTest.eachTickGetsItsLastFrameDespiteMillisecondTimestamps` and `ForwardingMonitorTest.skipsAndReportsFramesFromAFastClock`.
