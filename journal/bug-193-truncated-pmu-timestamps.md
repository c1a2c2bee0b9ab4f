# Bug 193: ticks got the previous PMU frame if timestamps were truncated

**Found by** a model that read the fix of bug 93. With 60 frames a second, 30 Hz and timestamps truncated to milliseconds, every third tick had the previous frame.

**Cause.** That fix rounded the predicted timestamp to the nearest fraction. The frame at 50 ms then seemed the last before 66.7 ms, although one stamped 66 ms followed.

**First fix.** A class learned from the timestamps whether the device rounds down, to the nearest fraction or up. Before the rounding was known, the sampler could wait for a
frame that turned out to belong to the next tick, so one of the first ticks lacked its input.

**Fix.** The question was wrong: a frame stamped 66 or 67 ms was measured at 66.67 ms either way. Frames divide the second evenly, so the decoder undoes the rounding, and the
sampler assigns the exact instant to a tick. Nothing has to be learned, and devices that round differently now give a tick frames of the same instant.

**Test.** `ConfigurationTest.eachTickGetsItsLastFrameWithAnyRounding`, from the first frame on. It now expects the frame by its index, and no longer by its rounded timestamp.
