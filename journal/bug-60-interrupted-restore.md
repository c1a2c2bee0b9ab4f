# Bug 60: an interrupted restore left every safeguard off

Found by a model that tested the operator's tools. After SIGINT the network ran without safeguards, and a repetition was refused.

**Cause.** The command enabled them after its change was applied.

**Fix.** The log entry that applies the change enables them. A repeated command finds the import of the interrupted one, and follows its
change.

**Cost.** A new entry in format version 3 of the managers' log.

**Test.** `FailingComponentTest.restoresResolutionsAndSafeguardsWithTheNetwork` and `BackupAndRestoreTest`.
