# Bug 267: an upgrade replays delivered ticks with changed built-in types

**Found by** a model that tested the operator's tools. Just before the upgrade, a sag with one missing sample did not trip. Afterwards the substation was told to open its breaker.
A latch that a decrease of `reset_count` had released came back too.

**Cause.** Workers recompute the ticks since the last cut, and the fixes of bugs 47, 50 and 177 changed what the stage and the dispatcher compute.

**Open.** A fix needs a logged tick at which the upgrade happened, and the earlier code of every changed type for the ticks before it. That was not built. A stored state does not
say where the delivered ticks end. Keeping the earlier behaviour until a component's next change would keep those bugs in every running network.

The upgrade procedure now waits for a checkpoint after the last input, so that no step is replayed. That also avoids the open parts of bugs 235 and 237.

**Test.** `EarlierStageStateTest.replaysASagAsTheEarlierReleaseDeliveredIt` is expected to fail.
