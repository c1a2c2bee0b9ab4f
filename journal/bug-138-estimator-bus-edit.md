# Bug 138: adding a bus could not be reverted

**Found by** a model that tested the clients. The revert was rolled back with "table buses would shrink", as was that of a larger `RingBuffer`. An
inserted bus also shifted the stale estimates of the others.

**Cause.** No fixed table could shrink, and estimates are stored by row.

**Fix.** `Setup.resetWhenShrunk` marks a table that starts anew when it shrinks. Both estimators and `RingBuffer` use it.

**Still open:** the shift. It affects only values that are marked stale, which no stage uses. Storing bus numbers changes the state format of running
components without a change that could migrate it.

**Test.** `EstimatorTest.acceptsACaseWithFewerBuses`; `staleEstimateFollowsItsBusToAnotherRow` is expected to fail.
