# Bug 234: a shorter deadline causes a false fail-safe

**Found by** a model that tested the clients. A Java client that only receives entered fail-safe twice without a gap in its commands. That run did not
repeat; the cause was found by reading, and shown in tests.

**Cause.** Both clients applied a new deadline at once to the earlier ticks, whose commands still had time.

**Fix.** Ticks before the first answer with the new deadline keep the previous one.

**Test.** `DeliveryTest.substationThatOnlyReceivesWaitsForTheTicksBeforeAShorterDeadline`, and its equivalent in `test_client.py`.
