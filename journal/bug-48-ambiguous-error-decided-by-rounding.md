# Bug 48: rounding decided an ambiguous measurement error

**Found by** a model that tested the clients. On short lines, `state-estimator-2` rejected the correct voltage and marked 0 pu as good.

**Cause.** Normalized residuals of about 1e5 were compared with a tolerance of 1, although their divisors had lost most digits. A lead of 1 is also
within the noise of nearly equivalent measurements.

**Fix.** Each normalized residual is an interval that covers its rounding error. The largest must lead by 13.8, which noise gives a correct
measurement once in 10,000 ticks. A nearly critical current counts as a rival if its own reading is large enough to be the error.

On twelve MATPOWER cases of 15 to 3,120 buses, with noise, all from-end currents and a random third of the voltages, one voltage was lowered by 1 pu
in each of 1,800 trials: 1,360 were corrected, 440 marked suspect, and none was marked good with an error above 0.3 pu. 1,800 trials without the error
had no suspect estimate.

**Cost.** An error just above the detection threshold is marked suspect more often, instead of being removed.

**Test.** `EstimatorTest.doesNotResolveAnAmbiguousErrorOnAShortLineByRounding` and `doesNotRejectAVoltageForAnAbsurdCurrentOnAShortLine`.
