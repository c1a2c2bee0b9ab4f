# Bug 223: a revert releases a latched breaker

**Found by** a model that tested the operator's tools. A watched change dropped `reset_count: 1` from the file, a trip latched the open command, and
an unrelated component of that change failed. The automatic revert put the count back, which ended the open command.

**Cause.** An increase of `reset_count` is a command, but a revert treated the count as any other setting.

**Fix.** A revert keeps the running count wherever its own would be higher. The dispatcher cannot decide this: an operator's reset from 0 to 1 looks
the same to it. Keeping the highest count ever seen would ignore such a reset, against the documents, and would change steps that an earlier release
has delivered.

At first the rule required two built-in versions, so a revert from a dispatcher in a JAR still released the breaker. It now applies if one version is a
`breaker-dispatcher`, and the other is one too or comes from a JAR. Between two other types, the parameter is an ordinary setting.

**Cost.** The managers know one parameter of one type. A revert of nothing but a decrease is refused.

**Tests.** `RevertTest.undoesAnIncreaseOfAResetCountButNoDecrease` and `increasesNoResetCountOfADispatcherFromAJar`.
