# Bug 238: parts of `java.time` were refused

**Found by** a model that tested the clients. A call of `ZoneRules.isDaylightSavings` refused the change, as if it blocked or did I/O.

**Cause.** The allowed packages lacked `java.time.zone` and `java.time.chrono`.

**Fix.** Their classes that only compute are allowed. The calendar systems read the real clock, and `ZoneRulesProvider` has global state, so those stay refused.

**Test.** The case `zoneRules` of `DeterminismTest`.
