# Bug 192: without `quality_column`, a PMU's flagged values count as good

**Found by** a model that reread the documents, by reading. The zeros of an offline PMU would open a healthy breaker.

**Cause.** An aggregator takes any row of doubles, and cannot know that its first one is a PMU's quality.

**Fix.** The adapter sends NaN for a zero phasor with a data error. **Still open** for other values, as in test mode. NaN for all of them was not
tried: it contradicts the documented payload, which components that record flagged data read. A required `quality_column` would refuse running
networks.

**Test.** `FramePayloadTest.zerosWithADataErrorAreAbsent`; `ProtectionTest.aggregatorWithoutAQualityColumnFlagsAPmuInTestMode` is expected to fail.
