# Bug 291: one absent unit dropped a concentrator's data

**Found by** a model that tested links. A concentrator filled in an absent PMU with a STAT of 0xFFFF in every tenth frame.

**Cause.** That word has the configuration-change bit. The decoder took each toggle for a new layout, and dropped all units' frames until it had fetched the configuration again.

**Fix.** An absent unit keeps its previous bit. A unit is absent if its STAT is 0xFFFF, or if it is flagged as invalid and has no frequency: the filler 0x8000 toggled the bit too,
during the minute in which a PMU announces a change. Ignoring the bit of every invalid unit was rejected, because a PMU in test mode is likely to be reconfigured.

**Test.** `StreamDecoderTest.absentUnitIsNoConfigurationChange`.
