# Bug 210: A late dispute fails the reverted, correct version

A model that tested the core saw it once, under random changes. A version was nondeterministic for three ticks, and was then reverted. Its only command was already failed for another reason, and the dispute came 26 ticks later.
The first resolution failed the correct version, and the second the defective one. The first failure stayed.

**Cause.** `RecomputationVote.chooseFailure` failed the last revision before the disputed tick if the histories differed, although they may differ only under an earlier one.
A difference that stayed in the old version's state showed only under its successor.

**Fix.** Replicas report a history checksum per revision, and the resolution fails the oldest revision whose outputs differ and are not all recorded.
The end of the agreed recordings alone cannot name it, because a restart can end them too.
If all are recorded, as with two replicas, the resolution logs them and fails only the replaced revision. A model that tested the first fix found that case.

Before a version is failed, `HandoverCheck` compares the state that it has taken over from a JAR, unless a cut or an agreed restore point already has.
The region recomputes up to the old version's last tick. If only its states differ there, a cut names one, and the dispute continues from that cut.

The cut needs the results up to that tick. If most gateways lacked a command, the check was at first given up, and the successor failed.
Now the fence is removed once the outputs up to that tick agree. The replicas stay halted there, and the cut waits until a majority of each group has synced the results.

**Failed attempts.** Giving the check up while the gateways' result logs were behind that tick failed the successor in some runs, because they are synced later.
So did requiring it of every subscription that a gateway reports, because those include ended ones.

**Cost.** Two more recomputations and a sync of the result logs before such a version is failed, if its change has no restore point. The node protocol's halt checksums and the managers' log changed.
The successor is still failed while [a replica is lost](bug-255-handover-cut-with-a-replica-down.md), or if fewer workers are up than a cut needs.

A nondeterministic successor is now failed only in a second dispute, at the following snapshots. Its test therefore waits 20 s, where 10 s had been enough.

**Tests.** `LateDisputeTest` and `HandoverCheckTest`. On real processes, a successor that outputs the differing word was failed without the check. With it, the dispute took 0.6 s and no step was lost.
