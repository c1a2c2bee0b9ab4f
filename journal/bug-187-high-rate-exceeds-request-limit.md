# Bug 187: a client of one substation exceeded its limits at high rates

**Found by** a model that tested the clients. At 1,000 Hz, 2,712 of 15,000 inputs were refused without a fault.

**Cause.** The limits on a client's frames and requests did not depend on `rate_hz`.

**Fix.** Above 100 Hz, both grow with the rate.

**Cost.** At such rates, a faulty client can cause a gateway up to ten times as much work.

**Test.** `ClientLimitsTest`, and `SubstationServerTest.admitsAnInputAndALateReportPerTickAtTheHighestRate`.
