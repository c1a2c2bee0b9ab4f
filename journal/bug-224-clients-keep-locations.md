# Bug 224: clients keep their locations after a return to older data

**Found by** a model that tested the clients. After the documented way back from an upgrade, running clients never served substations that were added
later.

**Cause.** Clients keep the locations with the highest version, and the version goes back with the managers' data.

**Fix.** Once most gateways have lost the client's session, or its connection in Python, a client accepts any version again, as a new client does. A
lower version from one gateway is no sufficient sign: a gateway with a stale disk reports one too, and a cluster that went back may report none.

**Failed attempt.** At first the losses could be any time apart. A gateway that restarted on an old disk then ended a route, and cycles were refused in 9 of 6,800
simulator seeds, such as 131212. Now any gateway that has kept its session resets the count. The majority was also one of all gateways that the client had ever known, so
it was never reached once half of them had left. Now it is one of those that are reachable, and at least two.

**Cost.** One more `Locate` after most gateways have restarted.

**Test.** `ClientSessionTest.locatesASubstationAfterTheClusterHasRestartedWithLowerVersions` and `LocationTest` in `test_client.py`.
