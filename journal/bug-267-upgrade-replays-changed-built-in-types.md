# Bug 267: an upgrade replays delivered ticks with changed built-in types

**Found by** a model that tested the operator's tools. Just before the upgrade, a sag with one missing sample did not trip. Afterwards the substation was told to open its breaker.
A latch that a decrease of `reset_count` had released came back too.

**Cause.** Workers recompute the ticks since the last cut, and the fixes of bugs 47, 50 and 177 changed what the stage and the dispatcher compute.

**Fix.** [Semantics have versions](semantics-versions.md), so the ticks of `4210232e` and of later releases are replayed with their own behavior. The two releases before it have no version. If their log has a stage or a dispatcher,
`ReplayCheck` asks a majority of each input group for its last input, and refuses to start if that follows the component's cut. Managers and gateways write to no log before that, so the earlier release can
start again and complete a checkpoint.

**Rejected.** A check by the leader needs no new message, but the managers have converted their log by then, and an operator without copies could start neither release. Refusing every network
with an input after its cut would also refuse those whose replay is exact, which are most.

**Test.** `ReleasedClusterTest.refusesAProtectionStageWithInputsAfterItsCut` and `opensAProtectionStageAfterACheckpointHasFollowedTheLastInput`, on data that `3c718a5` wrote.
