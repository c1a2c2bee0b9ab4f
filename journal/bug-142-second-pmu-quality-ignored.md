# Bug 142: the data error of a stream's second PMU opened a healthy breaker

**Found by** a model that tested the clients. The zeros of an offline PMU gave 56 open commands.

**Cause.** A payload has a quality per PMU, but an aggregator reads one per row.

**Fix.** While the first PMU is good, the values of another with a quality flag are NaN, which the aggregator marks as a data error.

**Cost.** A component cannot read those flagged values.

**Test.** `FramePayloadTest.flaggedValuesOfASecondPmuAreAbsent`.
