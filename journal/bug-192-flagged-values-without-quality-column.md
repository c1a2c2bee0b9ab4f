# Bug 192: without `quality_column`, a PMU's flagged values count as good

**Found by** a model that reread the documents, by reading. The zeros of an offline PMU would open a healthy breaker.

**Cause.** An aggregator takes any row of doubles, and cannot know that its first one is a PMU's quality.

**Fix.** After the values of a frame with a flag, the adapter appends a number near 1e-300 whose bits name the flagged range and its quality. An aggregator reads these markers without
any parameter. Good frames are unchanged, and so are the results for any input that an earlier release logged.

**Failed attempts.** The first marker was a NaN, whose bits `setDouble` replaces, so a component that copied a row as doubles erased it. NaN for a zero phasor with a data error left out test mode. NaN for all flagged values would take them from the components that record them. A required
`quality_column` would refuse running networks. Guessing from a row's shape would disable the protection of another sensor whose first value is 1 to 7.

**Cost.** A flagged frame is 8 bytes longer per range. The adapter must be upgraded too. A component that scales or reorders a row must pass its quality on in a `quality_column`.

**Test.** `FramePayloadTest.flaggedValuesAreKeptAndMarked`. In `ProtectionTest`, `aggregatorWithoutAQualityColumnFlagsAPmuInTestMode`, `aggregatorFlagsTheSecondPmuOfARowThatWasCopiedAsDoubles`
and `aggregatorReadsNoMarkerAsAMagnitude`.
