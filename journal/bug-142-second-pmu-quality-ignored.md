# Bug 142: the data error of a stream's second PMU opened a healthy breaker

**Found by** a model that tested the clients. The zeros of an offline PMU gave 56 open commands.

**Cause.** A payload has a quality per PMU, but an aggregator reads one per row.

**Fix.** The payload marks the range of each flagged PMU, and the aggregator gives those values that quality ([bug 192](bug-192-flagged-values-without-quality-column.md)).

**Failed attempts.** The values of a flagged PMU were at first NaN if the first PMU was good, and then if any earlier one was. That took them from components that read them
with their quality, as the payload promises.

**Test.** Those of bug 192.
