# Bug 175: one gateway with a fast clock made every command early

**Found by** a model that tested the core. Inputs came 160 ms before their tick, and one gateway's clock stepped by 2 s. A client without inputs then withheld 300 of 302 commands as early.

**Cause.** A member compared a complete tick with its own clock only. The fast one took over, and sealed each tick as soon as its inputs arrived.

**Fix.** A second member's clock must also be within one deadline of the tick. The time that members already exchanged would not do: it lags after a forward step until a current tick confirms it.

**Cost.** One number in `Progress`. If two clocks are slow by more than a deadline, the third member no longer keeps cycles on time.

**Test.** `TimingChangeTest.aFastClockSealsNoTickMoreThanOneDeadlineEarly`.
