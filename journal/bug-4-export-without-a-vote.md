# Bug 4: an export came from one replica without a vote

Found by reading the documents, and reproduced by a model that tested the workers. After one flipped bit, an export and an import, every
command was wrong.

**Cause.** The worker wrote its own replica's state.

**Fix.** `ExportCopier` copies the state as a recovering replica does, and keeps it only if a quorum of replicas has its digest.

**Cost.** An export starts 150 ms later, every replica digests its state, and the image may cross the network once more. Without a quorum
the export fails. On a lossy network, its retries can take seconds: with 5% loss, 4 of 30 simulated exports took over 1 s.

**Test.** `WrongSavedStateTest.exportsTheStateOfAQuorum`.
