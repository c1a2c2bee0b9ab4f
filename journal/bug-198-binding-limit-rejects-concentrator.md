# Bug 198: one substation at its limit of bindings locked out a whole concentrator

**Found by** a model that read the gateway's sessions. If other clients held the 16 bindings of one substation, a concentrator that attached got no session for any of its substations.

**Cause.** A rejected binding closed its session.

**Fix.** The gateway still answers `Rejected`, but binds the other substations, and retries the excess binding each second.

**Test.** `SubstationServerTest.substationAtItsLimitOfBindingsBlocksNoOtherOfAConcentrator`.
