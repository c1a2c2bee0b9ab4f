# Bug 223: a revert releases a latched breaker

**Found by** a model that tested the operator's tools. A watched change dropped `reset_count: 1` from the file, a trip latched the open command, and
an unrelated component of that change failed. The automatic revert put the count back, which ended the open command.

**Cause.** An increase of `reset_count` is a command, but a revert treated the count as any other setting.

**Fix.** A revert keeps the running count wherever its own would be higher. The dispatcher cannot decide this: an operator's reset from 0 to 1 looks
the same to it. Keeping the highest count ever seen would ignore such a reset, against the documents, and would change steps that an earlier release
has delivered.

**Cost.** The managers know one parameter of one built-in type. A revert of nothing but a decrease is refused.

**Test.** `RevertTest.undoesAnIncreaseOfAResetCountButNoDecrease`.

**Still open.** The rule applies only if both versions are built in. `RevertTest.increasesNoResetCountOfADispatcherFromAJar` is expected to fail.
