# Bug 146: a producer's edit makes its consumer fail

Found by a model that tested the clients. A change removed a phasor from an aggregator. It was applied, and the stage that read the phasor threw at every tick.

**Cause.** Only edited components, and those between them, were rehearsed.

**Fix.** `ConsumerCheck` steps each unchanged direct consumer on the new outputs and on its live inputs. The change is rolled back if it fails on
the former at every tick at which it accepts the latter. A full rehearsal was rejected: a consumer's own defect would block the change that cures it.

**Cost.** A change waits for a quorum of its direct consumers. The check needs live inputs, and does not reach indirect consumers.
Automatic reverts still watch only edited components.

**Test.** `ConsumerRehearsalTest`.
