# Bug 114: a half-copied credential was never adopted

A model that tested security found it. A node reread its rotated credential while `authority.pem` was still empty. It kept the old
certificate, whose revocation then disconnected it.

**Cause.** The key and certificate counted as seen before they had loaded.

**Fix.** A process tries again every second while the certificate on disk is not the one in use, and logs a failure once.

**Test.** `CredentialTest.adoptsRotationOnceTheAuthorityFileIsComplete`.
