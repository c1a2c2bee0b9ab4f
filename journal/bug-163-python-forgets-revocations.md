# Bug 163: the Python client forgot revocations

**Found by** a model that audited the promises. After `revocations.pem` was deleted or replaced by an older copy, a running client trusted a revoked gateway again.

**Cause.** Each TLS context was built from the present file alone.

**Fix.** The client keeps the serial numbers of every list that it has adopted, and checks each gateway's certificate against them.

**Test.** `PythonClientTest.adoptsARotatedCertificateAndRefusesARevokedGateway`.
