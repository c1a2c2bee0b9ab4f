# Bug 51: a revert reorders inputs

Found by a model that tested changes and reverts. Reverting an appended input turned `[voltage-2, current, stage]` into `[current,
voltage-2]`, and every command was wrong.

**Cause.** Inputs were reverted as a set, and those of later changes were appended. A replaced input that was replaced again even came back
beside its successor.

**Fix.** `InputReversal` treats an input that took another's position as one slot with two values, and merges the slots' values and order.

**Cost.** A manager computes a revert's network again when it replays its log. So a revert records its log format, and those before format 3
keep their rules (`FormatTwoRevertRules`).

**Test.** `NetworkDiffTest.revertKeepsInputPositions`; `FormatTwoLogTest` covers the replay.
