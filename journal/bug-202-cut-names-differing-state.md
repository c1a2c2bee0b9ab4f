# Bug 202: A cut names one of two differing states during a move

A model that read the code suspected it, and the simulator showed it. Two replicas had different snapshots, and the cut took the first without a dispute.

**Cause.** The dispute waited for the snapshot of a move's new host, but the cut did not.

**Fix.** A difference between unvoted replicas is a dispute at once, because no further snapshot can settle it.

**Cost.** The recomputation waits until the new host has loaded its state.

**Test.** `DeliveredResultTest.noCutNamesOneOfTwoDifferingStatesWhileAMoveLoadsItsReplica`.
