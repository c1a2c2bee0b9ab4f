# Bug 159: a watched change was dropped by the wall clock

A model that reviewed the fix of bug 131 suspected it. An outage extends the automatic revert period, but after 32 further changes the
managers dropped the change's edits by its original end. A defect then caused no revert.

**Cause.** `ChangeQueue` compared clock times, while the period counts the ticks that ran.

**Fix.** The edits stay until a cut of the change's regions follows the period. Changes that an earlier release applied keep that release's
rule until their first outage, so that its log replays to the same state.

**Cost.** The edits of watched changes stay in memory while their region completes no cut.

**Tests.** `AutomaticRevertTest.keepsTheEditsOfAChangeWhosePeriodAnOutageHasExtended` and `dropsTheEditsOfAChangeOnceACutFollowsItsPeriod`.
