# Bug 91: a repeated input got a second status and result

**Found by** a model that tested the clients. An input that was sent again 2 s later was reported on time and then late.

**Cause.** The clients forgot a finished cycle.

**Fix.** They remember the sent ticks, and reject such an input. One newest tick would not do, because a first input for an older tick is owed its
status. The Java client keeps 64 ranges per substation, and treats older gaps as sent.

**Test.** `ClientSessionTest.inputThatIsRepeatedAfterItsResultStartsNoSecondCycle` and `test_refuses_a_second_input_after_the_result`.
