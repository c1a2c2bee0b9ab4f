# Bug 116: `doctor` accepted another cluster's credential

A model that tested security found it. With a node's whole credential directory from another cluster, `doctor` reported no error.

**Cause.** It verified the certificate against the `authority.pem` beside it.

**Fix.** It compares that with `authority/`, or else with `authority_sha256`, which new cluster files have. On a host of an older
cluster, neither exists. It then compares the authority with those of the other nodes, by a TLS handshake or from their credentials on this
host, and reports an error if most differ. With nothing to compare, it warns that the cluster is unconfirmed.

**Cost.** On such a host, a paused peer delays `doctor` by 10 s for each local node.

**Tests.** Three cases of `DoctorChecksTest`.
