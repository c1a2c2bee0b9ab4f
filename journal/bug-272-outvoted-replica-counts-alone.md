# Bug 272: an outvoted replica counts alone

Found by a model that tested the core. A worker with a flipped bit was outvoted 25 times in 5 s, and then its two peers died. After a short gap in the inputs,
or a restart of the gateways, the managers let it count alone, and every later command was wrong.

**Cause.** The evidence was a flag in the subscribers' memory, which any equal frame or a restart clears, and a replica state that ends with the next copy of the peers' state.

**Fix.** A worker reports a replica that was found wrong as suspect, until a cut covers a live output that it has computed since (`Replica.isSuspect`).
`QuorumResolver` lets no replica of that index count alone. A restart of the worker ends the suspicion.

**Rejected.** A time limit or a count of steps also passes while nobody compares the outputs, and a cut alone while no step runs.

**Cost.** If the peers of a repaired replica fail before that cut, the region waits for one of them, a repair, or a restart of its worker. The workers' status has one more field.

**Open.** A model that tested the fix found that a component without inputs computes no output, so its suspicion lasts. That stall is less harmful than the wrong commands, so the fix stays.

**Test.** `OutvotedReplicaTest`. Its `countsAloneLongAfterTheRepairOfAnIdleComponent` is expected to fail.

**Closed later.** After 30 s without an output, the replica creates its component again. With its peers' state and a new instance it is what a restart would leave, so the next cut ends the suspicion. The test is no longer expected to fail.
