# Bug 255: A handover cut names one of two states while the third replica is down

A model that read the fix of [bug 210](bug-210-late-dispute-fails-correct-version.md) suspected it, and a simulator test showed it.

**Cause.** `HandoverCheck` excused every replica that was down. Two differing states of three may be those of a correct version and one faulty worker,
and the cut named the first host's. The successor could then give wrong commands, without any problem in `status`.

**Fix.** The cut names a state only if the missing votes cannot complete a quorum for any state, and if no replay contradicts its recording. The check waits for a replica that is down.

**Cost.** If that replica is lost and cannot be replaced, the successor is failed, because nothing tells a nondeterministic version from a faulty worker.

**Tests.** `HandoverCheckTest.namesNoStateUntilTheThirdReplicaHasVoted` and `failsTheSuccessorIfTheThirdReplicaIsLost`.
