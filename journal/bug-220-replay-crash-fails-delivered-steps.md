# Bug 220: a memory shortage during a replay fails steps that were delivered

Found by a model that read the fix of bug 10, and reproduced in the simulator. After a restart, the workers lacked the memory for a step between the cut and the
restart. The managers failed the component from that step, so its state lost inputs whose commands had been delivered.

**Cause.** A step that exhausts too many workers was failed whatever its tick.

**Fix.** A step that gateways have delivered has run before, so the cause is in the machines. `DisputeResolver` does not fail it, and the replicas repeat it.
`status` names the component and the remedy. A later change that removes or resets the component ends the wait.

**Cost.** The region has no commands meanwhile. `GrowthGuard` repeats a refusal for ten minutes, unless the worker restarts.

**Test.** `ReplayCrashTest`, with an injected error of the JVM. Real workers with an emulated `/proc/meminfo` waited, and lost no step once restarted with free memory.

**Still open.** A change that removes such a component times out if it has consumers. `ReplayCrashTest.resumesOnceAChangeRemovesAComponentWithAConsumer` is expected to fail.
