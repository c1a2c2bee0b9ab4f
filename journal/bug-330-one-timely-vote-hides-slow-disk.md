# Bug 330: one timely vote hid a slow disk

**Found by** `GatewayStopTest`, when the trace's thread changed the simulator's random task times. The test had passed only with its one sequence of them.

**Cause.** A member counted as lagging after two seconds without a timely vote. A disk whose syncs take up to 600 ms still finishes about one in twelve in time, and each restarted that period. `safe-to-stop` then allowed stopping a gateway that masked the slow one.

**Fix.** After a late vote, only four timely ones in a row end the lag.

**Test.** `GatewayStopTest.refusesTheGatewayThatMasksASlowDiskOrBrokenLink`.
