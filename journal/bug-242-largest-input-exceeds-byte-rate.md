# Bug 242: the largest input at 100 Hz exceeded the rate limit

**Found by** a model that tested the clients. A substation that sent 64 KiB at each tick was disconnected every 20 to 50 s.

**Cause.** Frames and bytes share one budget, and only the frames grew with `rate_hz`.

**Fix.** A client may send 8 MB a second for each 50 Hz.

**Test.** `ClientLimitsTest.admitsTheLargestInputAt100HzOnlyWithAScaledByteRate`.
