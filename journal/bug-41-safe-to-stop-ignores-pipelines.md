# Bug 41: `safe-to-stop` ignored pipelines

Found by a model that tested the operator's tools. With one worker down, stopping an approved worker of another pipeline made cycles late.

**Cause.** Each component was checked alone. A fragment turns to other pipelines only after a timeout of 200 to 400 ms.

**Fix.** `RegionHealth` requires a quorum of pipelines whose replicas have all recovered without the node.

**Cost.** Maintenance waits for the repair of the other worker.

**Test.** `RecoveryAfterChangeTest.refusesToStopAWorkerOfASecondPipeline`.
