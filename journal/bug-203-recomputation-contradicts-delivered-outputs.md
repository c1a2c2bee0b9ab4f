# Bug 203: An agreed recomputation differs from the delivered outputs

A model that read the code suspected it, and the simulator showed it. A component counted its steps in a field. After an unrelated dispute all its replicas had counted the recomputed steps twice, and the region continued.

**Cause.** Replicas were compared only with each other.

**Fix.** Each worker reports the first recorded output that it did not reproduce from the same inputs. If a quorum reports the same one, the component is failed, and its recorded outputs are logged.
Two replicas must both report it, unless [one has not recorded that tick](bug-246-lone-replica-ignores-contradiction.md).

The first version ignored the inputs. It had to exempt single replicas and regions with an earlier failure, and caused [bug 215](bug-215-transient-fault-fails-consumer.md).

**Not covered.** The outputs that a replica has recorded after it last copied its state, if that was since the cut. The inputs before them cannot be compared.

**Cost.** One field in node protocol 3. A single replica is failed also if its first step was the wrong one.

**Test.** `RecordingRetentionTest.agreedRecomputationThatDiffersFromTheDeliveredOutputs`.
`differingRecomputationAfterEachReplicaHasCopiedItsState` shows the part that is not covered, and is expected to fail.
