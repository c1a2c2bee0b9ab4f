# Bug 204: `node add` fails halfway without another node's credential

Found by a model that read the operator's tools. If a node's credential had been removed from the administrator's machine, `node add` and `node replace`
wrote the cluster file, and then failed before they had written the new host's directory.

**Cause.** They copied every node's credential to its host's directory again.

**Fix.** A credential that is not there is skipped.

**Test.** `MembershipCommandsTest.addsANodeWithoutTheCredentialOfAnother`.
