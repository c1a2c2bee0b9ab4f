# Bug 39: `safe-to-stop` approves the gateway that masks a peer's fault

Models that tested the gateways and the operator's tools found it. With a slow disk on one gateway, or a broken link between two, stopping the third made every cycle late.

**Cause.** A gateway counted as a voter for the life of its process, whether or not its votes arrived.

**Fix.** Each member times every member's votes from the decision of their tick, and reports those that have been late or missing for 2 s. Late is more than the deadline minus
the input wait, or half of the deadline if that is longer. `safe-to-stop` refuses if one remaining member reports another or itself, and `status` lists it.

**Cost.** A field in the gateway's report. A fault shows only after 2 s.

**Test.** `GatewayStopTest.refusesTheGatewayThatMasksASlowDiskOrBrokenLink`.
