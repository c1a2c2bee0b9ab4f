# Bug 123: an older backup was restored with the history of a newer one

Found by a model that tested the operator's tools. After a refused restore, the restore of an earlier backup listed changes that its network
lacked.

**Cause.** An audit record counted as restored if the cluster knew its last change.

**Fix.** Its last applied change must also be the cluster's last. Otherwise the restore is refused.

**Cost.** Falling back to another backup needs a new cluster.

**Test.** `SavedStateTest.refusesAnOlderAuditRecordAfterANewerOne`.
