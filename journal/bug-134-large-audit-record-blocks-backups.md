# Bug 134: no backup was possible with an audit record above 15 MB

Found by a model that tested the operator's tools. `backup` failed as it read its own manifest.

**Cause.** The record is one JSON string, which the parser limited to 20 million characters. A restore would also have exceeded the limits
of a request and of a log entry.

**Fix.** The manifest is read without that limit, and the record is restored in parts of 2 MiB that overlap by one change.

**Cost.** None.

**Test.** `CutDownloadTest.readsAManifestWithALargeAuditRecord` and `SavedStateTest.restoresALargeAuditRecordInParts`.
