# Bug 221: after an upgrade, a cut names an earlier release's snapshot that differs from the live state

Found by a model that read the operator's tools, and reproduced in a worker test. A worker had stopped with a snapshot that no cut named yet. After the upgrade it
stepped that tick again, kept the old snapshot, and voted with it. If the releases compute different states, as estimators do, a recovery from that cut
did not reproduce the state behind the delivered commands.

**Cause.** A worker writes no snapshot of a tick that it already has.

**Fix.** The first assignment after an upgrade revokes the snapshots after the cut, if the worker has the cut's. Restore points are kept.

**Cost.** After an upgrade, replicas always replay from the earlier release's last cut.

**Test.** `UpgradeSnapshotTest`.
