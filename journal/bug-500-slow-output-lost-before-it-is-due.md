# Bug 500: a slow output is lost before it is due

**Problem.** With a period and latency of 560 ticks, all nodes were killed 14 s after a release. The cluster was on time again long before the due tick, but the consumer kept its previous value for another period.
The output was only in the memory of workers and gateways, and a cut had passed its release tick, so no replay computed it again. The result log lists the link as absent, and the replicas agree.

| option | why, or why not |
| --- | --- |
| Hold the cut back until the due tick | The logs would grow for a whole latency, which may be an hour |
| Repeat the output in a later frame | Subscribers would see it twice, and no tick is sure to follow the cut |
| **Keep the frame in the producer's state** | Chosen. A replica that loads the state publishes the same bytes, so it votes with peers that never restarted |

The frames between the release tick and the cut stay lost. Inventing them would get the replica outvoted, because their history hashes depend on its inputs. So a gateway keeps each output
that it has received, and skips to the next release tick. Without that, the outputs of a new rate would wait behind the gap until the old one was due.

A state that a resolution has selected may have an output that no quorum computed. The plan names the tick of the last selection, and no output up to it is published again.

**Tests.** `SlowComponentTest.outputThatIsNotDueYetSurvivesARestartOfAllNodes` and `outputOfAnOldRateSurvivesAMigrationAMoveAndARestartOfAllNodes`.

**Open: a restore.** The backup has the output, but a restored component drops it, because the new cluster's rates start at the first activation. That matters only if the restore ends within one latency of the release;
an output that is due during an outage is late in any case. Starting the rate earlier would make the gateways wait for the releases of the outage, and report a late output after nearly every restore. They would need the one release
tick from the backup, and the frame an epoch of the new cluster. `SlowOutputRestoreTest.consumerGetsTheOutputAtItsDueTick` is expected to fail.
