# Bug 226: the first ticks of a much shorter input wait are late

A model that read the code suspected it for a revert, and a test showed it for any change from 2,000/800 ms to 100/40 ms while a substation was silent.

**Cause.** Ticks are sealed in order. The last old ones kept their long input wait, and the first new ones waited behind them.

**Fix.** Once the activation is decided, an old tick waits at most the new input wait plus half its distance from the activation. A wait that shrinks by at most a period is unaffected.

**Cost.** An input that the new wait would refuse can already be refused in the last old ticks. Workers compute those ticks in a burst.

**Test.** `TimingChangeTest.longerInputWaitOfEarlierTicksDelaysNoTickOfAShorterDeadline`.
