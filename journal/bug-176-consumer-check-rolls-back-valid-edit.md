# Bug 176: the consumer check rolls back a valid edit

Found by a model that tested the components. A consumer required two inputs of one tick, and every edit of one producer was rolled back. The fix of
[bug 146](bug-146-producer-edit-fails-its-consumer.md) had caused it.

**Cause.** A changed producer is rehearsed at the coming ticks, but the consumer's other inputs are of the last ones. The baseline had only the latter.

**Fix.** Each rehearsal also passes on what the running version computes in the same steps. The consumer must accept that too before the change is blamed.

**Cost.** One more fork per consumer. The check finds nothing behind a producer whose running version fails on its own changed inputs.

**Test.** `ConsumerRehearsalTest.appliesAnEditWhoseConsumerRequiresInputsOfOneTick`.
