# Bug 193: ticks got the previous PMU frame if timestamps were truncated

**Found by** a model that read the fix of bug 93. With 60 frames a second, 30 Hz and timestamps truncated to milliseconds, every third tick had the previous frame.

**Cause.** That fix rounded the predicted timestamp to the nearest fraction. The frame at 50 ms then seemed the last before 66.7 ms, although one stamped 66 ms followed.

**Fix.** `TimestampRounding` learns from the timestamps whether the device rounds down, to the nearest fraction or up.

**Cost.** A tick among the first few frames of a stream can lack its input.

**Test.** `ConfigurationTest.eachTickGetsItsLastFrameWithAnyRounding`.

**Still open.** Before the rounding is known, the sampler can wait for a frame that turns out to belong to the next tick. Assuming another rounding would send a wrong frame instead.
`ConfigurationTest.firstTicksGetTheirLastFramesIfTimestampsAreRoundedUp` is expected to fail.
