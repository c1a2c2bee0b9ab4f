# Bug 162: an unproven revert can break the 99.9% of P2

Open. A model that compared the documents found it. P2 exempts only a change with `--allow-unproven`, but a revert is admitted with a warning
whatever the analysis says.

**Cause.** A change makes a component faster, and a later one gives the freed time to a neighbor. Reverting the first needs 55 ms of steps in
each period of 50 ms, on pinned workers.

**Fixed in part.** A test showed that even an unpinned component stayed on the overloaded worker, because the planner rejected a move that proved no deadline. The backlog then
had no bound. It now takes a move that ends the overload, proven or not. The neighbor is not moved if it is in another region.
A model that tested this found that the move is not taken while any other worker is overloaded too, as after `--allow-unproven`. That is still open.

**Why no fix is possible for pinned components.** Each worker has 50 ms per period, `nodes` allows no other worker, and the steps need 55 ms. So no schedule of that network keeps the
deadlines, and a fix would have to prevent the network. Each way to do that breaks another promise:

| option | what it breaks |
| --- | --- |
| Refuse the revert, or require `--allow-unproven` | A revert is admitted with a warning, and an automatic one needs no operator. The defective version would keep running |
| Move a pinned component | `nodes` decides the placement |
| Revert the neighbor's change too | A revert keeps later edits |
| Refuse the neighbor's change, to reserve the time | A change with a proven bound is admitted. The reservation would last for 32 further changes |

An earlier attempt exempted such changes from P2; that weakened the promise, and is undone. A change that worsens nothing is a different case: its network was unproven already.

**Tests.** `AdmittedLoadTest.revertMovesAnUnpinnedComponentOffAnOverloadedWorker`. `revertOfAProvenNetworkKeepsItsDeadlinesProven` and `revertMovesAnUnpinnedComponentWhileAnUnrelatedWorkerIsOverloaded` are expected to fail.
