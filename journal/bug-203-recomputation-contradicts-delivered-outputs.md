# Bug 203: An agreed recomputation differs from the delivered outputs

A model that read the code suspected it, and the simulator showed it. A component counted its steps in a field. After an unrelated dispute all its replicas had counted the recomputed steps twice, and the region continued.

**Cause.** Replicas were compared only with each other.

**Fix.** Each worker reports the last recorded output that it did not reproduce. If a quorum of at least two reports the same one, the component is failed, and its recorded outputs are logged.

**Not covered.** A single replica, whose own step may have been the wrong one, and a region with an earlier failure, whose recordings may predate it.

**Cost.** One field in node protocol 3.

**Test.** `RecordingRetentionTest.agreedRecomputationThatDiffersFromTheDeliveredOutputs`.
