# Bug 116: `doctor` accepted another cluster's credential

A model that tested security found it. With a node's whole credential directory from another cluster, `doctor` reported no error.

**Cause.** It verified the certificate against the `authority.pem` beside it.

**Fix.** It compares that with `authority/`, or else with `authority_sha256`, which new cluster files have. On a host of an older
cluster, neither exists.

**Tests.** `DoctorChecksTest.refusesTheCredentialOfAnotherCluster`. `refusesAForeignCredentialOnAHostOfAnEarlierRelease` shows the open
part, and is expected to fail.
