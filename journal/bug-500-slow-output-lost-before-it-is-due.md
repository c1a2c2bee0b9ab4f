# Bug 500: a slow output is lost before it is due

**Problem.** With a period and latency of 560 ticks, all nodes were killed 14 s after a release. The cluster was on time again long before the due tick, but the consumer kept its previous value for another period.
The output was only in the memory of workers and gateways, and a cut had passed its release tick, so no replay computed it again. The result log lists the link as absent, and the replicas agree.

**Options.** Holding the cut back until the due tick would let the logs grow for a whole latency, which may be an hour. The better way is to keep the release tick's frame in the producer's state until it is due,
and to publish it again after a load. That needs its history hash and provenance, and an output log that serves one old tick without those after it.

**Status.** Open. `SlowComponentTest.outputThatIsNotDueYetSurvivesARestartOfAllNodes` is expected to fail.
