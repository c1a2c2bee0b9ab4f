# Bug 279: a gateway that reaches no worker blocks every move

A model that tested the core suspected it, and the simulator and a real cluster showed it. While one gateway was cut off from all workers, a move kept its former host.

**Cause.** A move, repair or drain ends once every subscriber reaches the new hosts, and that gateway reached none.

**Fix.** `RepairPlanner` ignores gateways that reach no publisher, while they are a minority. The former hosts are of no use to them either. `status` and `node safe-to-stop` still count them.

**Test.** `MoveWithIsolatedGatewayTest`.
