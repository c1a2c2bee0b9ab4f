# Bug 43: a change during a backup did not restart the copy

Found by a model that tested the operator's tools. The restored history listed a change that the network lacked.

**Cause.** The epoch was compared only while a region was missing.

**Fix.** It is compared again after the audit record has been read.

**Cost.** A backup needs an interval without changes that is as long as its copy, and fails after `--wait` otherwise.

**Test.** `CutDownloadTest.startsAgainIfAChangeWasAppliedDuringACompleteCopy`.
