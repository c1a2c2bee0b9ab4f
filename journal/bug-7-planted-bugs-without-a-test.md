# Bug 7: three planted bugs were not known to fail any test

Found by reading [the checks of the trust rule](checking-the-trust-rule.md#planted-bugs): 250 seeds missed them, and the tests that are meant
for them had not been run against them. They were planted again, all together.

| planted bug | caught by |
| --- | --- |
| A copied state needs no quorum of digests | `DownloadTest` |
| A replica counts as recovered without its snapshot | `HealthTest`, but not `SnapshotDurabilityTest` |
| The quorum may be lowered onto an outvoted replica | The new `LoweredQuorumTest`, but not `TrustRuleTest` |

The product did not change. No seed reaches `CUT_DIGEST_RECORDED`, because only a cut of format version 1 lacks digests.
