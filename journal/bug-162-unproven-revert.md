# Bug 162: an unproven revert can break the 99.9% of P2

Open. A model that compared the documents found it. P2 exempts only a change with `--allow-unproven`, but a revert is admitted with a warning
whatever the analysis says.

**Cause.** A change makes a component faster, and a later one gives the freed time to a neighbor. Reverting the first needs 55 ms of steps in
each period of 50 ms, on pinned workers.

**Why it is open.** No schedule exists for that network, so the revert can be admitted or keep the deadlines, but not both. Refusing it would
leave a defective version running, and reserving time for every possible revert would refuse valid changes. An earlier attempt exempted such
changes from P2; that weakened the promise, and is undone. A change that worsens nothing is a different case: its network was unproven already.

**Test.** `AdmittedLoadTest.revertOfAProvenNetworkKeepsItsDeadlinesProven` is expected to fail.
