# Bug 261: a PMU clock that was 1 s fast displaced correct frames

**Found by** a model that tested the clients. For 1 s after the clock was corrected, commands came from measurements that were 1 s old.

**Cause.** The fix of bug 93 skipped frames that arrive over 1 s early. With any latency, the usual error of a GPS receiver, a whole second, is below that.

**Fix.** `TickSampler.isFromFastClock` skips a frame whose timestamp is over 0.5 s after its arrival. A smaller limit was rejected: the adapter cannot tell a fast device from a slow clock of
its own, and would then drop correct frames.

**Cost.** An adapter whose own clock is over 0.5 s slow sends nothing, and reports that.

**Test.** `ForwardingMonitorTest.skipsAFrameOfAClockThatIsOneSecondFast`.
