# Bug 210: A late dispute fails the reverted, correct version

A model that tested the core saw it once, under random changes. A version was nondeterministic for three ticks, and was then reverted. Its only command was already failed for another reason, and the dispute came 26 ticks later.
The first resolution failed the correct version, and the second the defective one. The first failure stayed.

**Cause.** `RecomputationVote.chooseFailure` failed the last revision before the disputed tick if the histories differed, although they may differ only under an earlier one.

**Fix.** Replicas report a history checksum per revision, and the resolution fails the oldest revision whose outputs differ and are not all recorded.
The end of the agreed recordings alone cannot name it, because a restart can end them too. The node protocol's halt checksums changed.

**Limit.** If an old version's difference stays in its state and shows only in its successor's outputs, the successor is still the one that is failed.

**Test.** `LateDisputeTest`. No command depends on its source, so only a consumer's snapshots differ. The run on real processes was not repeated.
Three earlier tests did not show the bug. With a relay that throws or has a failed input, the dispute came at once, because a command's checksum covers its inputs. One with a relay that a resolution had failed passed too.
