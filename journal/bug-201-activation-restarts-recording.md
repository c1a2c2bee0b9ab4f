# Bug 201: A replay across an activation restarts a consumer's recording

A model that read the fix of [bug 3](bug-3-state-lost-rewrites-ticks.md) suspected it, and the simulator showed it. Consumers restarted after a change, and their producer then lost its state. They lost the ticks before the change.

**Cause.** The fragment of the later epoch received its inputs first. Its tick left a gap, so the recording restarted there.

**Fix.** A fragment records its inputs only once its replicas have reached it.

A consumer that was ahead of a lagging one on the same worker restarted the recording too. It now follows the fragment that is furthest behind.

**Tests.** `RecordingRetentionTest.lostStateAfterAnActivationAndAReplayOfItsConsumers` and `OutputRecorderTest`.
