# Bug 164: two-digit years depended on the real clock

**Found by** a model that read the substitutions of clocks. No divergence was observed.

**Cause.** `SimpleDateFormat` starts its century 80 years before its construction, so replicas could parse a date near that boundary differently.

**Fix.** The century starts in 1950. The tick cannot define it, because a format that `create` makes would then start in 1890.

**Test.** `DeterminismTest.computesOneValueInEveryProcess`.
