# Bug 37: Re-imaging gateways in turn loses the results of removed groups

A model that tested the gateways found it. `safe-to-stop` approved the last full copy of a removed group's history, and 400 of 696 results were lost.

**Cause.** Health covered only running groups.

**Fix.** `safe-to-stop` requires the other members of each removed group to be up, to have their assignment and to have copied their history. `status` lists a gateway that still copies.

**Cost.** A gateway without running groups can now delay a stop.

**Test.** `GatewayStopTest.refusesWhileAPeerCopiesTheHistoryOfARemovedGroup`.
