# Bug 203: An agreed recomputation differs from the delivered outputs

A model that read the code suspected it, and the simulator showed it. A component counted its steps in a field. After an unrelated dispute all its replicas had counted the recomputed steps twice, and the region continued.

**Cause.** Replicas were compared only with each other.

**Fix.** Each worker reports the first recorded output that it did not reproduce from the same inputs. If a quorum reports the same one, the component is failed, and its recorded outputs are logged.
Two replicas must both report it, unless [one has not recorded that tick](bug-246-lone-replica-ignores-contradiction.md).

The first version ignored the inputs. It had to exempt single replicas and regions with an earlier failure, and caused [bug 215](bug-215-transient-fault-fails-consumer.md).

The second version stopped at the gap that a copied state leaves in a recording, so a rolling restart hid every later difference. The comparison now skips a gap, because the copied state
followed from the same cut. A replica reports its gaps, and abstains on a tick in one if it contradicts a later output too. At first it always abstained, and a model that tested the fix had one faulty worker fail a correct JAR against two healthy ones. `ReproductionTest` checks the rule. If a producer's replay differs only within a consumer's gaps, the producer is failed first.
That alone failed on real workers, whose replays copy a state from each other on the way. Within one generation, the comparison now continues after such a copy too. Only real runs have shown this part.

**Cost.** Two fields in node protocol 3. A single replica is failed also if its first step was the wrong one.

**Test.** `RecordingRetentionTest.agreedRecomputationThatDiffersFromTheDeliveredOutputs`.
`differingRecomputationAfterEachReplicaHasCopiedItsState` and `differingRecomputationThatStartsInTheGapOfOneOfTwoRecordings` cover the gaps.
