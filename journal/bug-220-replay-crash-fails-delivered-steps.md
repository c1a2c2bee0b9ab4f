# Bug 220: a memory shortage during a replay fails steps that were delivered

Found by a model that read the fix of bug 10, and reproduced in the simulator. After a restart, the workers lacked the memory for a step between the cut and the
restart. The managers failed the component from that step, so its state lost inputs whose commands had been delivered.

**Cause.** A step that exhausts too many workers was failed whatever its tick.

**Fix.** A step that gateways have delivered has run before, so the cause is in the machines. `DisputeResolver` does not fail it, and the replicas repeat it.
`status` names the component and the remedy. A later change that removes or resets the component ends the wait.

**Cost.** The region has no commands meanwhile. `GrowthGuard` repeats a refusal for ten minutes, unless the worker restarts.

**Test.** `ReplayCrashTest`, with an injected error of the JVM. Real workers with an emulated `/proc/meminfo` waited, and lost no step once restarted with free memory.

**Preparing the remedy.** Each crash discards the states of its whole fragment, so an edited consumer was prepared only for moments. The removal timed out in the simulator, and took 10.5 s on real workers.
While a change of the region is uncommitted, the fragment now keeps its states for 5 s before each retry, or until 5 s after a migration. The removal then took 1 s. Waiting until the commit would let a held change
stall the region. `resumesOnceAChangeRemovesAComponentWithAConsumer` and `repeatsTheStepWhileAChangeIsHeld` test this.
