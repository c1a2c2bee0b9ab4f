# Bug 156: two edits of one list of inputs crashed every leader

A model that tested the operator's tools found it. A watched change replaced input `a` by `b`, and a later one added `a` again. At the next
defect of any component, each leader exited in turn. It was a regression from the fixes of bugs 129, 150 and 151.

**Cause.** `NetworkDiff.removeOverwritten` built an intermediate list with `a` twice, which `InputReversal` could not divide into slots.

**Fix.** Such a list keeps the first change's edit. The revert then has `a` twice, and is refused with that reason. Dropping one of the two
would silently shift the positions of other inputs.

**Cost.** That change cannot be reverted while the later edit stands.

**Tests.** `InputEditSequenceTest`, over 20,000 random sequences, and `AutomaticRevertTest.survivesADefectAfterAReplacedInputIsAddedAgain`.
