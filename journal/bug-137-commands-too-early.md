# Bug 137: an actuator client withheld every command as early

**Found by** a model that tested the clients. With `--delay-ticks 1` and a deadline below the period, 0 of 65 commands were executed.

**Cause.** A complete tick was sealed up to one period early, but a client without an input accepts only one deadline.

**Fix.** If the deadline is shorter than the period, no tick is sealed before it starts.

**Cost.** In such a network, a tick whose inputs all arrive early can wait for `input_wait_ms`.

**Test.** `TimingChangeTest.noTickIsSealedMoreThanOneDeadlineEarly`.
