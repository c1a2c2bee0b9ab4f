# Bug 169: a component that fails every step is only degraded

Found by a model that compared the documents with the code. While another command of its group was on time, such a region was `degraded`, and
`BumplessRegionUnavailable` did not fire. Nor did it for a component that a resolution had failed.

**Cause.** Workers did not tell one failed step from all, and the metric counted only components without a quorum.

**Fix.** Workers report when no step has succeeded for a second. `steps_failing` is then critical, and the metric counts both cases.

**Tests.** `HealthTest.regionIsUnavailableWhileEveryStepOfAComponentFails` and `WorkerStatisticsTest`.
