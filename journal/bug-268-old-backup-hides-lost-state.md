# Bug 268: a backup of 3c718a5 hid a lost state

**Found by** a model that tested the operator's tools. `restore` exited with 0, and a counter at 109 continued with 1. It is the rest of [bug 45](bug-45-backup-hides-lost-state.md).

**Cause.** Such a manifest has no list of failed components, and `restore` took that for an empty list.

**Fix.** `restore` takes the failures from the backup's audit record. A component that a failure names after the last applied change stays failed.

**Second fix.** The record does not tell which components a change has edited, and a failure names only five. After a later change, a component that is still failed
looks like one that was repaired. Failing both would stop healthy components after a disaster, so `restore` used to name them and run them. It now refuses before it sends anything, until the operator answers with `--still-failed`.

**Cost.** One more option for such a restore.

**Test.** `BackupManifestTest`.
