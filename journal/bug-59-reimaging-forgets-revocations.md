# Bug 59: re-imaging reinstalled an old revocation list

A model that tested the operator's tools found it. After the managers were re-imaged from `hosts/`, a revoked operator applied a
change.

**Cause.** Only `cluster create`, `node add` and `node replace` wrote `hosts/`. Rotated keys were missing there too.

**Fix.** `credential revoke`, `rotate` and `issue` update it. In a cluster that an earlier release created, any other command repairs
the files that differ, so the `status` that ends an upgrade does. The first fix left them outdated until the next `revoke`.

**Tests.** `CredentialCommandTest.rotationAndRevocationUpdateTheHostDirectories` and `anyCommandUpdatesTheHostDirectoriesOfAnEarlierRelease`.
