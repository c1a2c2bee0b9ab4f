# Bug 210: A late dispute fails the reverted, correct version

**Open.** A model that tested the core saw it once, under random changes. A version was nondeterministic for three ticks, and was then reverted. Its only command was already failed for another reason, and the dispute came 26 ticks later.
The first resolution failed the correct version, and the second the defective one. The first failure stayed.

**Cause.** `RecomputationVote.chooseFailure` fails the last revision before the disputed tick if the histories differ, although they may differ only under an earlier one.

**Not tried.** A history checksum per revision would name the right one. The end of the agreed recordings does not, because a restart can end them too.

**Test.** `LateDisputeTest`, expected to fail. No command depends on its source, so only a consumer's snapshots differ. With a failing relay as a reader, the dispute came at once, because a command's checksum covers its inputs.
