# Bug 142: the data error of a stream's second PMU opened a healthy breaker

**Found by** a model that tested the clients. The zeros of an offline PMU gave 56 open commands.

**Cause.** A payload has a quality per PMU, but an aggregator reads one per row.

**Fix.** The values of a PMU with a quality flag are NaN if an earlier PMU of the stream is good, and the aggregator marks them as a data error. At first only the first PMU
counted, which left out an aggregator that reads the quality of a later one.

**Cost.** A component cannot read those flagged values. Passing them on would bring the bug back for every running network: an aggregator does not know where a PMU's block
starts, a new parameter would help only those who set it, and the adapter does not know the network.

**Test.** `FramePayloadTest.flaggedValuesOfASecondPmuAreAbsent`.
