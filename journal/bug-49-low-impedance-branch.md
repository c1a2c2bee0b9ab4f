# Bug 49: a branch of very low impedance gave a wrong estimate

**Found by** a model that tested the clients. With a measured coupler of 1e-9 pu, both estimators gave 0.51 pu for 0.99, marked good.

**Cause.** The normal equations square the condition number, and any positive pivot was accepted.

**Fix.** The weight of such a current is limited, an ill-conditioned solution is refined iteratively, and one that does not converge is marked
suspect. Refusing couplers would have refused public cases; a sparse QR factorization was not tried, because it would lengthen every step. Twelve
MATPOWER cases, `case16am` among them, give a known state to 5e-14 pu.

**Cost.** An ill-conditioned grid needs two or three solutions per step instead of one, and its estimates change in their last digits.

**Test.** `EstimatorTest.recoversTheStateBehindABusCoupler` and `marksANumericallySingularEstimateSuspect`.
