# Bug 133: `state export` replaced a file without `--force`

Found by a model that tested the operator's tools. Of two overlapping exports to one name, both exited with 0.

**Cause.** The name was checked only at the start, and a rename replaces its target.

**Fix.** Without `--force`, a hard link claims the name.

**Cost.** A file system without hard links gets only a second check just before the rename.

**Test.** `StateExportCommandTest`.
