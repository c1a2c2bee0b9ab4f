# Bug 109: unlisted and replaced managers were trusted

A model that tested security found it. The Raft port served a manager that the cluster file does not list, and commands accepted one
that `node replace` had revoked.

**Cause.** Both checked only the certificate's kind.

**Fix.** Both require a listed name. `OperatorClient` and `doctor` apply the revocations of the cluster file.

**Tests.** `RaftPortTest`, whose valid client had itself been unlisted, and
`OperatorClientTest.refusesManagersThatTheClusterFileHasReplaced`.
