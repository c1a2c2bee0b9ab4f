# Bug 566: the first input after attaching is refused

**Found by** the simulator, in seed 6016192, as one missed cycle of 2,844. The only substation of a group had been silent since its activation. Its client attached at the start of one tick, and sent its first input at the
start of the next. That input was refused within a microsecond, so the gateways had sealed its tick beforehand.

**Likely cause,** not proven. Gateways do not wait for a disconnected substation, and a tick that has another input, such as a signal, may be sealed shortly before its start. Sealing a tick early only if a substation has sent for it should prevent that.

**Test.** `SimulationRunTest.firstInputOfAnAttachedSubstationIsAccepted` is expected to fail. It replays the seed, so it must be replaced when the generators change.
