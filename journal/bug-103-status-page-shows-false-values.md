# Bug 103: the status page shows false values

Found by a model that used the page in Chromium. Thirteen values were false or misleading, such as no miss for a substation whose every
cycle failed, or "sending" while its group could seal nothing.

**Cause.** Each had its own. Mostly, a view showed missing or partial data as zero, none or healthy.

**Fix.** Failed cycles count per substation. A group without a majority is unknown, and a removed one has no outage. A change shows its
shadow run, its revert, and whether its edits are kept. A component follows its region and lists its delayed consumers. Truncated lists say
so. The first change has no previous timing.

**Cost.** The total of missed cycles still falls when a region is removed; its label now says that it covers the current regions.

**Test.** `StatusPageValuesTest`, `HealthTest` and `HealthReportTest.everyStepFails`.
