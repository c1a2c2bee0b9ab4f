# Bug 46: a backup failed when its source worker died

Found by a model that tested the operator's tools. It exited with "no manager leader answered".

**Cause.** The client retries `unavailable` and then throws an `IOException`, but the copy expected an `ApiException`.

**Fix.** After a failed read it checks that the leader answers, and takes the next worker.

**Cost.** The switch takes one `--timeout`.

**Test.** `CutDownloadTest.readsFromAnotherWorkerIfOneDies`.
