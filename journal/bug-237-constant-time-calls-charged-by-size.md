# Bug 237: constant-time JDK calls were charged by the size of their receiver

**Found by** a model that tested the clients. A step that decoded 64,000 bytes with `ByteBuffer.get(byte[8])`, or scanned 30 KB of text with `indexOf`, exhausted its budget in under 1 ms.

**Cause.** Those calls, `reversed` and `deleteCharAt` had the default charge, a pass over all operands. `setLength` was charged its whole length, also when it shrank.

**Fix.** Each is charged by the elements that it touches. A search from an index is charged afterwards, by the distance, unless its key has over 16 characters.
The first fix missed `ByteBuffer.put(int, ByteBuffer, int, int)`. A list of all allowed methods with an index and a large operand showed the same mistake in
`MemorySegment.copy`, `getChars`, `regionMatches`, `parseInt`, `insert`, `BitSet.nextSetBit`, `Vector.elementAt` and others. Their ranges are limited to the operand, so an invalid one still throws.

**Cost.** A step that an earlier release failed for this reason succeeds in a `replay`, and when the ticks since the last checkpoint are recomputed after the upgrade.

**Test.** In `JdkCallCostTest`, `repeatsAConstantTimeCallOnALargeOperand` and `chargesACallForItsRangeOfALargeOperand`.

**Open.** `BudgetChangeTest.appliesNoStepThatTheEarlierReleaseFailed` is expected to fail. It simulates the two charges with a component whose work changes at a restart. [Bug 235](bug-235-cache-misses-escape-budget.md) shows why a replay cannot know the earlier outcome.
