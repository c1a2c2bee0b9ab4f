# Bug 68: a large plan exceeds a log entry

Found by a model that tested changes and reverts. A change of 12.5 MB stayed queued, and the managers held an election every few seconds.

**Cause.** A plan holds each definition twice, so it exceeded the entry limit of 17 MiB. Each leader proposed it again.

**Fix.** `EntryParts` splits any entry above 4 MiB, and the state machine reassembles it. Refusing such plans would have narrowed the
documented limits. The retry interval grows with the size, and a refusal's text is bounded.

**Cost.** Log format 3. The leader still encodes the entry on its event loop.

**Test.** `RequestValidationTest.appliesAChangeWhosePlanExceedsOneLogEntry`.
