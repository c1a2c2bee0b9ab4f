# Bug 215: A producer's transient fault fails its healthy consumer

A model that tested the fix of [bug 203](bug-203-recomputation-contradicts-delivered-outputs.md) found it. A filter differed at one tick, and agreed in the recomputation. The managers failed the limiter behind it.

**Cause.** The limiter's replicas had recorded one output for the three differing inputs. The recomputation gave another, which counted as a contradiction although the input had changed.

**Fix.** A recording keeps the checksum of each step's inputs. Outputs are compared only until the first tick whose inputs differ.

**Test.** `RecordingRetentionTest.transientFaultOfAProducerFailsNoConsumer`.
