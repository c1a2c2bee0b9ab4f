# Bug 82: a large client was locked out by its own late reports

**Found by** a model that tested the clients. After a pause, 2,000 substations stayed late for 23 s or more.

**Cause.** Without a session, the budget is that of one substation. One report used it up, and the `Attach` behind it was dropped.

**Fix.** The first `Attach` of each second is always served, and a report without a session gets a `SessionStatus`. The client also splits reports
that would exceed a frame.

**Test.** `SubstationServerTest.clientThatLostItsSessionAttachesDespiteItsLateReports`.
