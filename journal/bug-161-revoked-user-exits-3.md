# Bug 161: a revoked user's command exited 3

A model that tested security suspected it. The command retried for 15 s and reported that no leader had answered, although it was not permitted.

**Cause.** A manager ends the TLS handshake of a revoked or expired certificate, which looks like an outage.

**Fix.** The command checks its own certificate against its clock and its revocation list, and exits 1 with the cause. If its list is outdated,
it exits 1 after its timeout, provided that most managers have answered with a TLS alert about the certificate.

**Cost.** None.

**Tests.** `CredentialCommandTest.commandOfARevokedUserIsNotPermitted` and `CredentialReloadTest.clientReportsThatItsCertificateIsRefused`.
