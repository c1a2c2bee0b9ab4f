# Bug 253: A contradiction prevents the lowering of a quorum

A model that read the fix of bug 246 suspected it, and a simulator test showed it. All three workers of a nondeterministic component were killed, and one returned before the managers
had lowered the quorum. Its replay contradicted its recording, and the whole region stayed down until a second worker returned.

**Cause.** The report started a dispute, which forbids lowering a quorum but cannot end without one. Also, the stopped replica reports as diverged, so it counted as outvoted.

**Fix.** A crash or a contradiction starts a dispute only once every component of the region has a quorum of workers that are up. It does not make its replica a suspect.
So the quorum is lowered first, and the dispute ends as in [bug 246](bug-246-lone-replica-ignores-contradiction.md).

**Failed attempt.** Postponing the dispute alone changed nothing, because of the second cause.

**Cost.** A step that exhausts the only remaining worker is failed once the others count as lost, as it already was if the quorum had been lowered before.

**Test.** `UnrecordedOutputTest.contradictionBeforeTheQuorumIsLoweredDoesNotPreventThat`.
