# Bug 138: adding a bus could not be reverted

**Found by** a model that tested the clients. The revert was rolled back with "table buses would shrink", as was that of a larger `RingBuffer`. An
inserted bus also shifted the stale estimates of the others.

**Cause.** No fixed table could shrink, and estimates are stored by row.

**Fix.** `Setup.resetWhenShrunk` marks a table that starts anew when it shrinks. Both estimators and `RingBuffer` use it. No table is truncated, and one without
the mark still cannot shrink. Refusing it for these too would bring back the revert that is rolled back. Their tables cannot instead be named after their size,
because running components must keep their state format.

So "a fixed table cannot shrink" and "every change can be reverted" cannot both hold without this exception: the revert of a larger case or capacity is a smaller table. What the first promise
protects still holds, because a reset table counts as deleted, which an operator must confirm.

For the same reason, a record cannot grow by a bus number. The number takes 32 of its 128 bits, in a form that no plain estimate has, and the first step
after a change moves each record to the row of its bus.

**Cost.** A stale estimate is rounded to 37 significant bits, about 1e-11 per unit. Good estimates are not. A case with fewer buses discards the stale ones.

**Test.** `EstimatorTest.acceptsACaseWithFewerBuses`, `staleEstimateFollowsItsBusToAnotherRow` and `continuesFromTheStateOfAnEarlierRelease`.
