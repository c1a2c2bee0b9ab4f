# Bug 107: a power loss undid a revocation

A model that tested power losses found it. The certificate was accepted again while `credential list` called it revoked, and the
command could not be repeated.

**Cause.** The published list's rename was not synced, and `revoke` looked only at the authority's own copy.

**Fix.** Both are written durably. `revoke` first publishes the authority's list again, and succeeds if that completed an earlier
attempt.

**Tests.** `CredentialCommandTest.repeatedRevocationCompletesAnInterruptedOne` and `syncsEveryDirectoryThatItChanges`.
