# Bug 57: some clocks did not show the tick

**Found by** a model that tested the workers. A `Clock` from `create` showed 1970, and `new GregorianCalendar()` the real time.

**Cause.** The substitute clock was fixed when it was made, and several calls had no substitution.

**Fix.** `TickClock` reads the call in progress. The `GregorianCalendar` constructors and `Clock.tickSeconds` and its relatives are substituted, as
are the `of` methods of the nested `RandomGenerator` interfaces.

**Test.** `DeterminismTest.computesOneValueInEveryProcess`.
