# Bug 106: commands exited before their files were durable

A model that tested power losses found it. After an emulated power loss, a file that `state export` had reported was missing.

**Cause.** The directory was not synced after the rename. The writers of credentials, host directories, the cluster file, exported
networks and PMU layouts had the same gap, or synced nothing.

**Fix.** All of them, backups and the managers' files use `DurableFiles`.

**Cost.** Up to two more fsyncs per file.

**Test.** `CredentialCommandTest.syncsEveryDirectoryThatItChanges` records the fsyncs of that writer.
